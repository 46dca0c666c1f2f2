"""Parties generate their own keys, and anyone assembles the same genesis from the public files."""

import pytest

from support.governance import generate_party_key, generate_replica_key
from support.programs import run_lemark, run_lemark_json


def generate_public_files(directory, sites):
    for index, site in enumerate(sites):
        addresses = (f"127.0.0.1:{7100 + index}", f"127.0.0.1:{7200 + index}")
        generate_replica_key(directory / f"r{index}", directory / f"r{index}.toml", site, *addresses)
    for role, name in [("member", "alpha"), ("member", "beta"), ("governor", "north"), ("governor", "south")]:
        generate_party_key(directory, role, name)
    return sorted(directory.glob("*.toml"))


def assemble_genesis(output_path, public_paths, *options):
    return run_lemark(
        *("genesis", "assemble", "--origin", "example.org/ledger", "--governor-threshold", 2),
        *("--currency", "EUR:2", "--currency", "JPY:0", "--output", output_path, *options, *public_paths),
        check=False,
    )


def test_digest_does_not_depend_on_file_order(tmp_path):
    paths = generate_public_files(tmp_path, ["a", "b", "c"])
    caps = ["--debit-cap", "EUR=1000.50", "--debit-cap", "beta:JPY=7"]
    first = assemble_genesis(tmp_path / "first", paths, *caps)
    assemble_genesis(tmp_path / "second", reversed(paths), *caps)

    report = run_lemark_json("genesis", "show", tmp_path / "second")
    assert report["digest"] in first.stdout
    assert report["members"]["alpha"]["debit_caps"] == {"EUR": "1000.50", "JPY": "0"}
    assert report["members"]["beta"]["debit_caps"] == {"EUR": "1000.50", "JPY": "7"}
    assert not any("PRIVATE" in path.read_text() for path in [*paths, tmp_path / "first"])


@pytest.mark.parametrize(
    "sites, expected",
    [("aaabbcc", (3, 1, 0)), ("aaabbbcc", (3, 1, 1)), ("aabc", (1, 0, 1)), ("abcde", (2, 2, 0))],
)
def test_show_says_what_the_layout_withstands(tmp_path, sites, expected):
    assemble_genesis(tmp_path / "genesis", generate_public_files(tmp_path, sites))
    counts = run_lemark_json("genesis", "show", tmp_path / "genesis")["withstands"]
    assert counts == dict(zip(["crashed_replicas", "lost_sites", "misused_keys_without_a_fork"], expected))


@pytest.mark.parametrize(
    "sites, options, message",
    [
        (["a", "a", "b"], [], "site a has a majority, 2 of 3 voters"),
        (["a", "b", "c"], ["--debit-cap", "gamma:EUR=1"], "gamma"),
        (["a", "b", "c"], ["--debit-cap", "JPY=1.5"], "decimal places"),
        (["a", "b", "c"], ["--currency", "EUR:3"], "currency EUR appears more than once"),
        (["a", "b", "c"], ["--currency", "USD:0"], "write USD:2"),
        (["a", "b", "c"], ["--currency", "KWD:2"], "write KWD:3"),
    ],
)
def test_refuses_invalid_genesis(tmp_path, sites, options, message):
    result = assemble_genesis(tmp_path / "genesis", generate_public_files(tmp_path, sites), *options)
    assert result.returncode != 0 and message in result.stderr
    assert not (tmp_path / "genesis").exists()


@pytest.mark.parametrize("options", [["USD:4", "--allow-nonstandard-digits"], ["XTS:7"]])
def test_accepts_chosen_minor_digits(tmp_path, options):
    assemble_genesis(tmp_path / "genesis", generate_public_files(tmp_path, "abc"), "--currency", *options)
    currencies = run_lemark_json("genesis", "show", tmp_path / "genesis")["currencies"]
    assert currencies[options[0][:3]] == {"minor_digits": int(options[0][4])}


def test_keygen_never_overwrites_a_key(tmp_path):
    key_path, _ = generate_party_key(tmp_path, "member", "alpha")
    key_text = key_path.read_text()
    arguments = ["--name", "alpha", "--key", key_path, "--output", tmp_path / "other.toml"]
    assert "already exists" in run_lemark("keygen", "member", *arguments, check=False).stderr
    assert key_path.read_text() == key_text and not (tmp_path / "other.toml").exists()


def test_bench_requires_consent_to_move_funds_on_an_assembled_ledger(tmp_path):
    assemble_genesis(tmp_path / "genesis.toml", generate_public_files(tmp_path, ["a", "b", "c"]))
    command = ("bench", "--directory", tmp_path, "--members", "alpha")
    assert "add --move-real-funds" in run_lemark(*command, check=False).stderr
    assert "no key for 'alpha'" in run_lemark(*command, "--move-real-funds", check=False).stderr
