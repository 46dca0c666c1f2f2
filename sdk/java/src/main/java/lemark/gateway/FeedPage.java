package lemark.gateway;

import java.util.List;

/** Entries in ledger order. There can be none although {@code isAtEnd} is false. */
public record FeedPage(List<PaymentEntry> entries, long nextCursor, boolean isAtEnd) {}
