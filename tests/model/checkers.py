"""Compiles and runs Rumur's verifier and the explorer for a text of the specification."""

import os
import re
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from generator.parser import parse_specification
from generator.search_output import emit_search_header

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
THREAD_COUNT = min(8, len(os.sched_getaffinity(0)))


@dataclass
class CheckResult:
    state_count: int = 0
    transition_count: int = 0
    fired_rules: set = field(default_factory=set)
    failure: str = ""
    steps: list = field(default_factory=list)

    def format_counterexample(self):
        return "\n".join([self.failure, *self.steps])


def run_program(*arguments, input_text=None):
    return subprocess.run(arguments, input=input_text, stdout=subprocess.PIPE, text=True, check=True).stdout


def apply_edits(specification, edits):
    for scope, old_text, new_text in edits:
        scope_offset = specification.index(scope)
        offset = specification.index(old_text, scope_offset, specification.index("\nend;", scope_offset))
        specification = specification[:offset] + specification[offset:].replace(old_text, new_text, 1)
    return specification


def add_reduction(specification):
    """Adds to every rule the partial-order reduction that exhaustive_search.h describes."""
    declarations = "var active_replica: OptionalReplica;\nstartstate begin\n  active_replica := NO_REPLICA;"
    rule_template = r"""\1 (active_replica = NO_REPLICA | active_replica = self) & \2 ==>
        var old_history: History; old_replica: ReplicaState;
        begin
          old_history := history; old_replica := replicas[self];
          \3
          if history != old_history then active_replica := NO_REPLICA;
          elsif replicas[self] != old_replica then active_replica := self; end;
        end;"""
    text = specification.replace("startstate begin", declarations)
    return re.sub(r'^(  rule "\w+")(.*?)==> begin(.*?)^  end;', rule_template, text, flags=re.M | re.S)


def run_rumur(specification, thread_count=THREAD_COUNT):
    with tempfile.TemporaryDirectory() as directory:
        source, verifier = Path(directory, "verifier.c"), Path(directory, "verifier")
        run_program(
            *("rumur", "--quiet", "--deadlock-detection=off", "--output-format=machine-readable"),
            *("--value-type=uint32_t", "--pack-state=off", f"--threads={thread_count}", f"--output={source}"),
            input_text=add_reduction(specification),
        )
        run_program("cc", "-std=c11", "-O1", "-DNDEBUG", "-mcx16", "-o", verifier, source, "-lpthread")
        output = subprocess.run([verifier], stdout=subprocess.PIPE, text=True, check=False).stdout
    report = ElementTree.fromstring(output)
    summary = report.find("summary")
    return CheckResult(
        state_count=int(summary.get("states")),
        transition_count=int(summary.get("rules_fired")),
        failure=report.findtext("error/message", ""),
        steps=[" ".join(transition.itertext()) for transition in report.iterfind("error/transition")],
    )


def run_explorer(specification, mode, count, thread_count=THREAD_COUNT):
    """`count` is the maximum state count of a "search", or the number of walks of a "walk"."""
    with tempfile.TemporaryDirectory() as directory:
        header = "\n".join(emit_search_header(parse_specification(specification)))
        Path(directory, "search_model.h").write_text(header)
        explorer = Path(directory, "explorer")
        include_options = [
            f"-I{path}" for path in (directory, ROOT_DIRECTORY / "src", ROOT_DIRECTORY / "tests")
        ]
        source = Path(__file__).with_name("explorer.cc")
        run_program("c++", "-std=c++20", "-O1", "-pthread", *include_options, "-o", explorer, source)
        output = run_program(explorer, mode, str(count), str(thread_count))
    firing_counts = {
        name: int(count) for name, count in re.findall(r"^fired (\w+) (\d+)", output, re.MULTILINE)
    }
    return CheckResult(
        state_count=int(output.split()[1]),
        transition_count=sum(firing_counts.values()),
        fired_rules={name for name, count in firing_counts.items() if count > 0},
        failure="".join(re.findall(r"^failure (.*)", output, re.MULTILINE)),
        steps=re.findall(r"^step (.*)", output, re.MULTILINE),
    )
