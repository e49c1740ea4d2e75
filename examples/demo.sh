#!/usr/bin/env bash
# Solves a five-operator network on real processes, adds a cell, and shows the next epoch.
set -euo pipefail
cd "$(dirname "$0")/.."

temporary_directory=$(mktemp -d)
export CHANMESH_CLUSTER_DIR=$temporary_directory/cluster
unset CHANMESH_URL CHANMESH_OPERATOR CHANMESH_TOKEN

clean_up() {
    if [ -f "$CHANMESH_CLUSTER_DIR/bundle.json" ]; then chanmesh cluster down --delete >/dev/null; fi
    rm -rf "$temporary_directory"
}
trap clean_up EXIT

print_heading() { printf '\n== %s\n' "$1"; }
run_command() { printf '$ %s\n' "$*"; "$@"; }
select_operator() { eval "$(chanmesh cluster env "$1")"; }

print_heading "Start a coordinator and one agent process for each of five operators"
run_command chanmesh cluster up examples/valley.jsonl --processes 5

print_heading "Operator alder reads its channels from its own agent"
select_operator alder
run_command chanmesh get

print_heading "alder adds a cell on channel 2, which must be 4 channels away from birch's cell east"
run_command chanmesh patch examples/add-cell.json --wait

print_heading "Operator birch reports the same new epoch"
select_operator birch
run_command chanmesh get
run_command chanmesh diff

print_heading "The cluster, which this script now stops"
run_command chanmesh cluster status
