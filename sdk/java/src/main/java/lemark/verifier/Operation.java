package lemark.verifier;

/** What a member has asked the ledger to do. */
public enum Operation {
  TRANSFER(1, false, false),
  OPEN_ACCOUNT(2, false, false),
  CLOSE_STATEMENT(3, false, true),
  CANCEL_PAYMENT(4, true, true),
  AMEND_PAYMENT(5, true, true),
  RESUME_PAYMENTS(6, true, false),
  ADD_KEY(7, true, false),
  REVOKE_KEY(8, true, false),
  RESUME_KEYS(9, true, false),
  /** Pays a settled transfer back. Like the next two, it has that transfer's index as its detail. */
  RETURN_PAYMENT(10, false, true),
  RECALL_PAYMENT(11, true, true),
  ANSWER_RECALL(12, true, true);

  final int number;
  final boolean isCommand;
  final boolean hasDetail;

  Operation(int number, boolean isCommand, boolean hasDetail) {
    this.number = number;
    this.isCommand = isCommand;
    this.hasDetail = hasDetail;
  }

  public boolean movesMoney() {
    return this == TRANSFER || this == RETURN_PAYMENT;
  }
}
