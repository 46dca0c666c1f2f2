package lemark.verifier;

import static lemark.verifier.VerificationException.quoteText;
import static lemark.verifier.VerificationException.requireCondition;

import java.math.BigDecimal;
import java.time.Instant;

/**
 * The verified proof that an entry is committed. Only a {@link Verifier} creates one. A rejected or an open
 * payment has a receipt too, so check {@link #isSettledPayment}.
 */
public final class Receipt {
  private final String text;
  private final Leaf leaf;
  private final Checkpoint checkpoint;
  private final Configuration configuration;

  Receipt(String text, Leaf leaf, Checkpoint checkpoint, Configuration configuration) {
    this.text = text;
    this.leaf = leaf;
    this.checkpoint = checkpoint;
    this.configuration = configuration;
  }

  /** Whether the entry has moved money. */
  public boolean isSettledPayment() {
    return leaf.kind() == EntryKind.TRANSFER && leaf.transfer().operation().movesMoney()
        && leaf.transfer().outcome() == Outcome.SUCCEEDED;
  }

  /** Whether the entry has queued a payment. It does not show whether or how that has ended. */
  public boolean isOpeningEvent() {
    return hasTransfer() && leaf.transfer().outcome() == Outcome.QUEUED;
  }

  /** Whether the entry is a member's request. */
  public boolean hasTransfer() {
    return leaf.transfer() != null;
  }

  /** Throws a {@link VerificationException} unless {@link #hasTransfer}. */
  public Transfer getTransfer() {
    requireCondition(hasTransfer(), "entry %d is of kind %s, not a transfer", leaf.index(), leaf.kind());
    return leaf.transfer();
  }

  /**
   * Returns the transfer's amount, with the currency's decimal places. Throws if the ledger lacks the
   * currency.
   */
  public BigDecimal getAmount() {
    String code = getTransfer().currency();
    Configuration.Currency currency = configuration.findCurrency(code).orElseThrow(
        () -> new VerificationException("currency " + quoteText(code) + " is not one of the ledger's"));
    return BigDecimal.valueOf(getTransfer().amountMinor(), currency.minorDigits());
  }

  public EntryKind getKind() {
    return leaf.kind();
  }

  public long getIndex() {
    return leaf.index();
  }

  public String getTransactionId() {
    return leaf.term() + "." + leaf.index();
  }

  public Instant getLedgerTime() {
    return leaf.ledgerTime();
  }

  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Returns the C2SP tlog-proof file, which must be saved as UTF-8. */
  public String getText() {
    return text;
  }

  byte[] getBody() {
    return leaf.body();
  }

  @Override
  public String toString() {
    return "Receipt[" + getTransactionId() + ", " + (hasTransfer() ? leaf.transfer() : leaf.kind()) + "]";
  }
}
