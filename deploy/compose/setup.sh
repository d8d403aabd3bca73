#!/bin/sh
# Sets up both operators of compose.yaml in the current directory. Run it once.
set -eu

issuer_key=$(duet token generate-key --key token-issuer.key)

# Arguments: the party, and the published HTTPS port of its first worker.
set_up_operator() {
    mkdir "$1"
    cat >"$1/duet.toml" <<TOML
format_version = 3
party = "$1"
coordinators = ["$1-coordinator-0:7400", "$1-coordinator-1:7400", "$1-coordinator-2:7400"]
endpoints = ["https://127.0.0.1:$2", "https://127.0.0.1:$(($2 + 1))", "https://127.0.0.1:$(($2 + 2))"]
token_issuers = ["$issuer_key"]
allow_unsafe_settings = true

[parameters]
catalog_rows = 10_000
min_round_size = 1
max_round_size = 1_000

[parameters.learning]
rule = "ranking"

[policy]
round_deadline_ms = 5_000
TOML
    duet init --config "$1/duet.toml"
}

set_up_operator leader 7440
set_up_operator helper 7450
duet join --config leader/duet.toml helper/profile.json
duet join --config helper/duet.toml leader/profile.json

for party in leader helper; do
    for index in 0 1 2; do
        node="$party-coordinator-$index"
        duet coordinator --initialize --config "$party/duet.toml" --address "$node:7400" --data-dir "data/$node"
        mkdir "data/$party-worker-$index"
    done
done
