"""The attacks of `lemark-adversary` that a fault run uses. docs/trust-model.md says that each is stopped."""

import json

from support.programs import run_program

DISK_ATTACKS = ["drop_frame", "edit_amount", "edit_outcome", "edit_time", "swap_frames", "truncate_log"]
LEADER_ATTACKS = [
    "advance_ledger_time",
    "alter_outcome",
    "alter_root",
    "alter_transfer",
    "forge_governance",
    "forge_skip_mark",
    "forge_transfer",
    "repeat_transfers",
    "rewind_ledger_time",
    "withhold_certificates",
    "withhold_frames",
]


def select_replica_attacks(generator):
    """Returns one attack of a leader, one of a relay, and five of a follower."""
    attacks = json.loads(run_program("lemark-adversary", "list").stdout)
    return [
        generator.choice(LEADER_ATTACKS),
        generator.choice(attacks["relay"]),
        *generator.sample(attacks["follower"], 5),
    ]
