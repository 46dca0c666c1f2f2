"""Edits of a correct record of StreamLoad, like those of planted_bugs.py."""

from collections import Counter


def list_only_calls(lines):
    """The answers with a receipt, of the transfers that had one call."""
    call_counts = Counter(line["reference"] for line in lines if line["type"] == "stream_call")
    return [line for line in lines if "is_replay" in line and call_counts[line["reference"]] == 1]


def edit_line(lines, original, **fields):
    return [line | fields if line is original else line for line in lines]


def execute_last_call_first(lines):
    answers = list_only_calls(lines)
    ((stream, _),) = Counter(line["stream"] for line in answers).most_common(1)
    first_answer = next(line for line in answers if line["stream"] == stream)
    return edit_line(lines, first_answer, request_id=10**9)


def answer_only_call_as_replay(lines):
    return edit_line(lines, list_only_calls(lines)[0], is_replay=True)


def omit_replay_flag(lines):
    answer = list_only_calls(lines)[0] | {"stream": -1}
    return [*lines, answer | {"type": "stream_call"}, answer]


PLANTED_STREAM_BUGS = [
    ("stream_order", execute_last_call_first),
    ("replay_flag", answer_only_call_as_replay),
    ("replay_flag", omit_replay_flag),
]
