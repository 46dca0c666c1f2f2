"""The lookup of a status and the check of its answer agree on generated histories."""

import pytest

from support.generated_references import WINDOW, ReferenceHistory
from support.ledger_stages import LEDGER_STAGES, create_stage_factory, finish_upgrade


def assert_no_answer_is_withheld(history):
    for name in ("r1", "r2"):
        messages = history.query_statuses(name)
        assert not [message for message in messages if "withheld" in message]
        assert history.cluster.get_metric(name, "lemark_events_total", event="answer_withheld") == 0


@pytest.mark.parametrize("stage", LEDGER_STAGES)
def test_status_queries_pass_the_check_of_their_answers(stage, start_cluster, tmp_path):
    with create_stage_factory(stage, start_cluster, tmp_path / "cluster") as factory:
        cluster = factory("--duplicate-window", int(WINDOW.total_seconds()))
        history = ReferenceHistory(cluster, seed=1)
        for round_index in range(6):
            if round_index == 3:
                finish_upgrade(cluster, stage)
            history.submit_round(has_conditions=stage == "new" or (stage == "upgraded" and round_index >= 3))
            assert_no_answer_is_withheld(history)
