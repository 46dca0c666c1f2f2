"""A proposal whose link no client could read is refused before it commits."""

from itertools import product
from string import ascii_uppercase

from support.governance import propose_change, run_transfer


def test_proposal_past_the_size_limit_is_refused_and_payments_continue(start_cluster):
    cluster = start_cluster(members=500)
    codes = [prefix + "".join(pair) for prefix in "QZ" for pair in product(ascii_uppercase, repeat=2)]
    actions = [f"--add-currency={code}:2" for code in codes[:900]]
    path = propose_change(cluster, "--allow-nonstandard-digits", *actions)
    result = cluster.run_command("governance", "submit", path, check=False)
    assert result.returncode != 0 and "add fewer members or currencies" in result.stderr
    first_name, second_name = sorted(path.stem for path in cluster.directory.glob("keys/bank*.pem"))[:2]
    assert run_transfer(cluster, first_name, second_name).returncode == 0
