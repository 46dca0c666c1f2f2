package lemark.verifier;

/** The kind of a ledger entry. Its ordinal is its number in a leaf. */
public enum EntryKind {
  GENESIS,
  TRANSFER,
  CHECKPOINT,
  TERM_START,
  NONCE,
  SNAPSHOT,
  GOVERNANCE,
  CONFIGURATION,
  KEY_IMPORT,
  /** A command, or the opening of a payment that waits for funds. It moves no money. */
  EVENT
}
