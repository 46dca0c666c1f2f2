package lemark.verifier;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * A ledger reuses indexes after a disaster recovery, so a feed cursor adds an offset that names the
 * recovery.
 */
public final class CursorCodec {
  private static final int SLOT_SHIFT = 47;
  private static final int HASHED_SLOT_COUNT = 47;
  // A cursor further beyond the end of an epoch is that of a discarded recovery with the same slot.
  private static final long MAX_REVOKED_ENTRY_COUNT = 1L << 32;

  private record Epoch(long firstIndex, long offset) {}

  private final List<Epoch> epochs = new ArrayList<>(List.of(new Epoch(0, 0)));

  CursorCodec(List<Proposal> proposals) {
    for (Proposal proposal : proposals) {
      if (proposal.recovery() == null) {
        continue;
      }
      long salt = Long.parseUnsignedLong(proposal.configuration().computeDigest().substring(0, 16), 16);
      long slot = 1 + Long.remainderUnsigned(salt, HASHED_SLOT_COUNT);
      while (findEpoch(slot) != null) {
        slot++;
      }
      long offset = (slot << SLOT_SHIFT) + Long.remainderUnsigned(salt, 1L << (SLOT_SHIFT - 1));
      epochs.add(new Epoch(proposal.recovery().certifiedIndex() + 1, offset));
    }
  }

  /** Returns the cursor that resumes a feed after the entry at {@code index}. */
  public long encodeIndex(long index) {
    long offset = 0;
    for (Epoch epoch : epochs) {
      offset = epoch.firstIndex() <= index ? epoch.offset() : offset;
    }
    return index + offset;
  }

  /** Throws if a recovery has revoked {@code cursor}, or if the history lacks its recovery. */
  public long decodeCursor(long cursor) {
    Epoch epoch = findEpoch(cursor >> SLOT_SHIFT);
    long index = epoch == null ? -1 : cursor - epoch.offset();
    VerificationException.requireCondition(index >= 0 && encodeIndex(index) == cursor,
        "cursor %d is revoked, or follows a disaster recovery that the history lacks", cursor);
    return index;
  }

  /** If a recovery has revoked {@code cursor}, returns the cursor of the last entry that it has kept. */
  public OptionalLong findResumeCursor(long cursor) {
    Epoch epoch = findEpoch(cursor >> SLOT_SHIFT);
    long index = epoch == null ? -1 : cursor - epoch.offset();
    if (epoch == null || index < epoch.firstIndex()) {
      return OptionalLong.empty();
    }
    int nextNumber = epochs.indexOf(epoch) + 1;
    long endIndex = nextNumber < epochs.size() ? epochs.get(nextNumber).firstIndex() : Long.MAX_VALUE;
    boolean isRevoked =
        index >= endIndex && (epoch.offset() == 0 || index - endIndex < MAX_REVOKED_ENTRY_COUNT);
    return isRevoked ? OptionalLong.of(encodeIndex(endIndex - 1)) : OptionalLong.empty();
  }

  private Epoch findEpoch(long slot) {
    return epochs.stream().filter(epoch -> epoch.offset() >> SLOT_SHIFT == slot).findAny().orElse(null);
  }
}
