package lemark.gateway;

import java.math.BigDecimal;

/**
 * A committed balance, which has no receipt. {@code sequence} is the account's number of settled transfers.
 */
public record Balance(BigDecimal amount, long sequence, long commitIndex) {}
