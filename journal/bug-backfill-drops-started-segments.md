# A backfill never installed the segments after a lost one

**Found by** the disaster simulation, through the check that came with [the fix of a recovery across a gap](bug-recovery-across-unarchived-gap.md).

**How it showed.** In seed 9096 one replica had entries 57 to 88, and nobody had the earlier ones. Its four peers asked for them for 30 s and installed nothing.

**Cause.** A backfill rebuilds up to five segments at once, and looks for the start of the next older one meanwhile. When the source lacked that one, the whole attempt failed, with up to four unfinished segments. Every later attempt did the same.

**Fix.** That error ends the attempt only once its started segments are installed.

**Cost.** A source that fails altogether is left only when a request for frames fails too.

**Tests.** `test_copied_entry_stays_provable_after_an_unarchived_gap` requires every segment after the gap on each replica. Seeds 2336, 8608 and 9096 of `lemark-sim --disasters` failed without this fix alone.
