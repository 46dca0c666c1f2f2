package lemark.gateway;

/** A disaster recovery has revoked entries that were read from a feed. */
public final class RevokedCursorException extends GatewayException {
  private static final long serialVersionUID = 1;

  static final String CODE = "revoked_cursor";

  private final long firstRevokedIndex;
  private final long resumeCursor;

  RevokedCursorException(long cursor, long firstRevokedIndex, long resumeCursor) {
    super(CODE,
        "cursor " + cursor + " predates a disaster recovery. Reverse what was read from index "
            + firstRevokedIndex + " on, and resume from cursor " + resumeCursor,
        null);
    this.firstRevokedIndex = firstRevokedIndex;
    this.resumeCursor = resumeCursor;
  }

  /** Reverse every booking whose receipt has this index or a later one. */
  public long getFirstRevokedIndex() {
    return firstRevokedIndex;
  }

  public long getResumeCursor() {
    return resumeCursor;
  }
}
