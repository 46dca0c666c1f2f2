# A deposed leader's tail passed as the copy of damaged records

**Found by** a review of [damage-read-as-end](bug-damage-read-as-end.md), as a lead.

**How it showed.** The end of one disk's log, with a receipted transfer, was overwritten by exactly as many bytes as a deposed leader's tail had. `prepare` took that tail, and neither stopped nor listed a loss.

**Cause.** Only the size tied the copy to the damaged records.

**Fix.** The copy's last frame must also be committed, or the damaged bytes must still have its first or last 32 bytes.

**Cost.** An overwritten last frame whose only other copy is uncertified needs `--allow-damage`, or the disk is left out.

**What remains.** Replicas store different certificate records. Overwritten bytes beyond the frames of a committed copy may have been certificates or one more frame, and the same files result in both cases, so no rule is right for both. `prepare` goes on if the copy's certificates have exactly that size, and otherwise stops:
`tests/known_issues/test_overwritten_log_tail.py`. Such a frame is destroyed either way, so only the question to the operator depends on the rule.

**Tests.** `test_prepare_stops_at_damage_of_the_size_of_a_stale_tail`, and for the other side `test_a_flipped_last_frame_needs_no_consent_beside_an_uncertified_copy`.
