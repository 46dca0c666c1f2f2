#!/usr/bin/env bash
# Starts 7 replicas and the live validator, settles transfers, kills the leader, resolves a gridlock,
# verifies a receipt offline and validates the traces. It installs and builds first, unless LEMARK_BIN_DIRECTORY names
# existing programs. Its data goes to a temporary directory, which it deletes.
# Usage: scripts/demo.sh
set -euo pipefail
source "$(dirname "$0")/common.sh"

print_step() { printf '\n== %s\n' "$1"; }

# Prints a command and runs it.
run_command() {
  echo "\$ $*"
  "$@"
}

pay_invoice() {
  run_command lemark transfer --directory cluster --from bank01 --to bank02 --amount "$2" --currency EUR \
    --reference "$1" --receipt "$1.receipt"
}

# The amount is twice the debit cap, so the payment stays open, with exit status 4.
queue_payment() {
  run_command lemark transfer --directory cluster --from "$1" --to "$2" --amount 20000000000 --currency USD \
    --mode queue --reference gridlock || [[ $? == 4 ]]
}

clean_up() {
  [[ ! -d cluster ]] || lemark cluster down --directory cluster >/dev/null
  rm -rf "$demo_directory"
}

if [[ -z ${LEMARK_BIN_DIRECTORY:-} ]]; then
  print_step "Install missing packages and build"
  install_packages
  build_preset release lemark lemarkd
fi
PATH="$(realpath "${LEMARK_BIN_DIRECTORY:-build/release/bin}"):$PATH"
demo_directory=$(mktemp -d -t lemark-demo-XXXXXX)
cd "$demo_directory"
trap clean_up EXIT

print_step "Start 7 replicas in 3 sites, and the validator"
run_command lemark cluster up --directory cluster

print_step "Settle a transfer"
pay_invoice invoice-1 12.50

print_step "Settle 1,000 transfers a second, and kill the leader meanwhile"
leader_pid=$(lemark cluster status --directory cluster --json |
  jq -e '.replicas | map(select(.role == "leader")) | max_by(.term).pid')
mkfifo progress
run_command lemark bench --directory cluster --rate 1000 --duration 4 --accounts 200 2>progress &
bench_pid=$!
while IFS= read -r line; do
  echo "$line"
  if [[ -n $leader_pid && $line == *" offered, "* ]]; then
    run_command kill -9 "$leader_pid"
    leader_pid=
  fi
done <progress
wait "$bench_pid"
run_command lemark cluster status --directory cluster

print_step "Repeat the first transfer on the new leader: it pays once"
pay_invoice invoice-1 12.50
print_step "Settle another transfer"
pay_invoice invoice-2 30.00

print_step "Queue three payments in a cycle, which no bank can pay alone: netting settles all"
queue_payment bank01 bank02
queue_payment bank02 bank03
queue_payment bank03 bank01
until lemark status --directory cluster --member bank01 --reference gridlock >/dev/null; do sleep 0.2; done
run_command lemark status --directory cluster --member bank01 --reference gridlock

print_step "Stop the cluster, and verify a receipt offline"
run_command lemark cluster down --directory cluster
run_command cat invoice-2.receipt
run_command lemark receipt verify invoice-2.receipt --genesis cluster/genesis.toml

print_step "Check every protocol step of the run against the specification"
run_command lemark trace validate cluster/traces
