#!/usr/bin/env bash
# Solves a five-operator network on real processes, adds a cell, and shows the retuning that it waits for.
set -euo pipefail
cd "$(dirname "$0")/.."

temporary_directory=$(mktemp -d)
export CHANMESH_CLUSTER_DIR=$temporary_directory/cluster XDG_STATE_HOME=$temporary_directory
unset CHANMESH_URL CHANMESH_OPERATOR CHANMESH_TOKEN
operators=(alder birch cedar dogwood elm)
watch_pids=()

clean_up() {
    if [ ${#watch_pids[@]} -gt 0 ]; then kill "${watch_pids[@]}" || true; wait; fi
    if [ -f "$CHANMESH_CLUSTER_DIR/bundle.json" ]; then chanmesh cluster down --delete >/dev/null; fi
    rm -rf "$temporary_directory"
}
trap clean_up EXIT

print_heading() { printf '\n== %s\n' "$1"; }
run_command() { printf '$ %s\n' "$*"; "$@"; }
select_operator() { eval "$(chanmesh cluster env "$1")"; }

print_heading "Start a coordinator and one agent process for each of five operators"
run_command chanmesh cluster up examples/valley.jsonl --processes 5

print_heading "Each operator confirms that its radios are on their first channels"
for operator in "${operators[@]}"; do
    select_operator "$operator"
    epoch=$(chanmesh export | sed -n 2p | cut -d, -f3)
    chanmesh confirm --all --epoch "$epoch" | sed -n "1s/^/$operator: /p"
done

print_heading "Operator alder reads its channels from its own agent"
select_operator alder
run_command chanmesh get

print_heading "alder adds a cell on channel 2, which must be 4 channels away from birch's cell east"
run_command chanmesh patch examples/add-cell.json --wait

print_heading "Operator birch reports the same new epoch, and which of its cells may retune"
select_operator birch
run_command chanmesh get
run_command chanmesh diff

print_heading "Each operator starts a hook, which retunes and confirms each cell once it is cleared"
for operator in "${operators[@]}"; do
    select_operator "$operator"
    chanmesh watch --exec true --confirm >/dev/null &
    watch_pids+=($!)
done
select_operator alder
timeout 60 sh -c 'while chanmesh export 2>/dev/null | tail -n +2 | grep -qv \"on_air\"; do sleep 0.2; done'
run_command chanmesh get

print_heading "The cluster, which this script now stops"
run_command chanmesh cluster status
