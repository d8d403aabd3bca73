"""The fault campaign's scenarios.

Every scenario runs a closed loop that saturates a few cores, so each fault fires at peak traffic.
"""

import json
import zlib
from typing import Any

Table = dict[str, Any]

UNRELIABLE_PHONES: Table = {
    "drop_after_fetch": 0.03,
    "drop_during_upload": 0.03,
    "one_sided": 0.03,
    "malformed": 0.04,
    "lose_ack": 0.08,
    "duplicate": 0.08,
    "late": 0.04,
}
# Most rows fit in 8 bits, and the popular rows and the sudden hits need a further pass.
GAUSSIAN: Table = {
    "updates": {"source": "gaussian", "lane_mean": 1.0, "lane_deviation": 14.0},
    "ratings": {"new_hit_count": 12},
    "phones": UNRELIABLE_PHONES,
}
UNIFORM: Table = {"updates": {"source": "uniform"}, "phones": UNRELIABLE_PHONES}
# Every round needs a replicated pass.
FALSE_CHECKSUMS: Table = GAUSSIAN | {"phones": UNRELIABLE_PHONES | {"false_checksum": 0.03, "hostile_values": 0.01}}
RULE: Table = {"ratings": {"hot_row_count": 3, "layout": "clustered"}, "phones": UNRELIABLE_PHONES}
PRIVATE: Table = {
    "differential_privacy": {"noise_multiplier": 1.5, "max_session_count": 1000},
    "phones": UNRELIABLE_PHONES | {"malformed": 0.0},
}
# About every second round rejects a hostile upload, and as many list a forged one, which the next round reverses.
HOSTILE: Table = RULE | {"phones": UNRELIABLE_PHONES | {"hostile_values": 0.004, "forged_values": 0.006}}
# Workers either serve or evaluate, and sum in two stages. Every worker owns a shard.
ROLE_CLUSTER: Table = {"workers_per_operator": 12, "min_workers_for_roles": 8}
ROLE_CATALOG_ROWS = 30000
WORKLOADS = {"gaussian": GAUSSIAN, "uniform": UNIFORM, "false-checksums": FALSE_CHECKSUMS, "rule": RULE}


def create_fault(progress: float, action: str, target: str, seconds: float | None = 4, **options: Any) -> Table:
    """Returns one `[[faults]]` table. With `seconds=None` the fault is permanent."""
    duration = {} if seconds is None else {"duration_seconds": seconds}
    return {"at_progress": progress, "action": action, "target": target} | duration | options


def create_action_scenarios() -> dict[str, Table]:
    """Applies each action to two workers, both primaries and both operators, with a workload that rotates."""
    scenarios = {}
    actions = ["kill", "pause", "wipe", "restore", "partition", "hang_disk", "fail_disk", "slow", "power_loss"]
    workloads = list(WORKLOADS.items())
    for index, action in enumerate(actions):
        workload_name, workload = workloads[index % len(workloads)]
        scenarios[f"{action}-nodes-{workload_name}"] = workload | {
            "faults": [
                create_fault(0.15, action, "leader.worker.1", at_phase="seal"),
                create_fault(0.35, action, "helper.coordinator.primary", at_phase="seal"),
                create_fault(0.55, action, "helper.worker.2", at_phase="reduce"),
                create_fault(0.75, action, "leader.coordinator.primary"),
            ]
        }
        workload_name, workload = workloads[(index + 2) % len(workloads)]
        scenarios[f"{action}-operators-{workload_name}"] = workload | {
            "faults": [
                create_fault(0.3, action, "helper", 6, at_phase="seal"),
                create_fault(0.8, action, "leader", 6),
            ]
        }
    return scenarios


def create_flip_scenarios() -> dict[str, Table]:
    """Flips bits in each kind of memory, once and persistently."""
    scenarios = {}
    memories = {
        "key": GAUSSIAN,
        "accumulator": UNIFORM,
        "partial_sum": FALSE_CHECKSUMS,
        # Only the owner of a shard samples noise, so there must be a shard for every worker.
        "noise": PRIVATE | {"catalog_rows": 20000},
        "shard": GAUSSIAN,
        "serving_table": RULE,
    }
    for memory, workload in memories.items():
        targets = ["leader.worker.0", "helper.worker.1", "leader.worker.2", "helper.worker.3"]
        single_flips = [
            create_fault(0.1 + 0.15 * index, "flip_bit", target, 1, memory=memory)
            for index, target in enumerate(targets)
        ]
        scenarios[f"flip-{memory}-once"] = workload | {"faults": single_flips}
        persistent_flips = [
            create_fault(progress, "flip_bit", target, None, memory=memory, persistent=True)
            for progress, target in [(0.1, "leader.worker.3"), (0.3, "helper.worker.0")]
        ]
        persistent_workload = {
            "key": FALSE_CHECKSUMS,
            "accumulator": FALSE_CHECKSUMS,
            # With fewer shards than workers, a targeted worker may compute no partial sum.
            "partial_sum": UNIFORM | {"catalog_rows": 20000},
        }
        scenarios[f"flip-{memory}-persistent"] = persistent_workload.get(memory, workload) | {
            "faults": persistent_flips
        }
    # Both operators assign shards alike, so these workers build the same ones, and their wrong hashes would agree.
    same_flip = create_fault(
        0.1,
        "flip_bit",
        "leader.worker.0",
        None,
        memory="shard",
        bit=77,
        persistent=True,
        other_targets=["helper.worker.0"],
    )
    scenarios["flip-shard-at-both-builders"] = GAUSSIAN | {"catalog_rows": 20000, "faults": [same_flip]}
    return scenarios


def create_mixed_scenarios() -> dict[str, Table]:
    """Combines different faults, broken links and the differential-privacy mode."""
    no_cordons = {"expect": {"never_cordoned": ["leader", "helper"]}}
    return {
        "saturated-false-checksums": FALSE_CHECKSUMS | no_cordons | {"catalog_rows": 50000, "rounds": 4},
        # Enough sessions to fill the workers' queues, so that they refuse some.
        "overload-and-crashes": GAUSSIAN
        | {
            "catalog_rows": 200000,
            "phones_per_round": 2500,
            "rounds": 6,
            "arrival": {"concurrency": 3000},
            "faults": [
                create_fault(0.15, "power_loss", "leader.worker.0", other_targets=["helper.worker.1"]),
                create_fault(0.3, "pause", "leader.coordinator.primary", at_phase="seal"),
                create_fault(0.5, "hang_disk", "helper.worker.2", 10),
                create_fault(0.7, "power_loss", "helper"),
            ],
        },
        "single-links": FALSE_CHECKSUMS
        | {
            "faults": [
                create_fault(0.1, "partition", "leader.worker.0", None, peers=["leader.worker.1"]),
                create_fault(0.25, "partition", "helper.worker.2", None, peers=["leader.worker.2"]),
                create_fault(0.4, "partition", "helper.worker.1", None, peers=["helper.worker.3"], direction="inbound"),
                create_fault(0.6, "partition", "leader.coordinator.primary", 8, peers=["helper.coordinator.primary"]),
            ]
        },
        "operator-links": GAUSSIAN
        | {
            "cluster": {"operator_round_trip_ms": 40},
            "faults": [
                create_fault(0.2, "partition", "leader.worker.all", 6, peers=["helper.worker.all"]),
                create_fault(0.5, "partition", "leader.coordinator.all", 6, peers=["helper.coordinator.all"]),
                create_fault(0.8, "partition", "helper.coordinator.primary", None, peers=["helper.worker.all"]),
            ],
        },
        "role-outages": UNIFORM
        | {
            "faults": [
                create_fault(0.2, "power_loss", "helper.worker.all", 5),
                create_fault(0.45, "pause", "helper.coordinator.all", 5),
                create_fault(0.7, "wipe", "leader.worker.all", 5, at_phase="seal"),
            ]
        },
        "both-operators-lose-power": FALSE_CHECKSUMS
        | {
            "faults": [
                create_fault(progress, "power_loss", "leader", 2, other_targets=["helper"], at_phase=phase)
                for progress, phase in [(0.2, "ingest"), (0.45, "seal"), (0.7, "reduce")]
            ]
        },
        "flips-and-crashes": FALSE_CHECKSUMS
        | {
            "cluster": {"workers_per_operator": 5},
            "faults": [
                create_fault(0.1, "flip_bit", "leader.worker.0", None, memory="accumulator", persistent=True),
                create_fault(0.2, "kill", "leader.worker.1", at_phase="seal"),
                create_fault(0.4, "kill", "leader.coordinator.primary", at_phase="seal"),
                create_fault(0.5, "corrupt", "helper.worker.2"),
                create_fault(0.7, "hang_disk", "helper.worker.4", None),
            ],
        },
        # Uniform updates keep a further pass running most of the time.
        "primary-changes-in-passes": UNIFORM
        | {
            "catalog_rows": 30000,
            "fault_series": [
                {
                    "actions": ["kill", "pause"],
                    "targets": ["leader.coordinator.primary", "helper.coordinator.primary"],
                    "phases": ["seal", "spread"],
                    "duration_seconds": 3,
                }
            ],
            "phones": UNRELIABLE_PHONES | {"false_checksum": 0.03},
        },
        "restores-and-crashes": HOSTILE
        | {
            "rounds_per_restore": 2,
            "faults": [
                create_fault(0.3, "power_loss", "leader", 2, at_phase="seal"),
                create_fault(0.55, "wipe", "helper.worker.all", at_phase="spread"),
                create_fault(0.8, "kill", "helper.coordinator.primary", at_phase="seal"),
            ],
        },
        "private-crashes": PRIVATE
        | {
            "faults": [
                create_fault(0.2, "kill", "leader.worker.0", at_phase="seal"),
                create_fault(0.4, "power_loss", "helper", at_phase="reduce"),
                create_fault(0.7, "wipe", "leader.worker.all", at_phase="seal"),
            ]
        },
    }


def create_random_scenarios() -> dict[str, Table]:
    """Draws faults of every action at random, and flips fixed bits in every part of a key or a sum."""
    actions = ["kill", "pause", "partition", "slow", "hang_disk", "fail_disk", "power_loss", "wipe", "restore"]
    random_faults = {"random_faults": {"run_seconds": 70, "max_duration_seconds": 5, "actions": actions}}
    scenarios = {f"random-{name}": workload | random_faults for name, workload in WORKLOADS.items()}
    # Bit 5 of a decoded key is in its root, and bit 800,000 is past its payloads.
    for memory, bit in [("key", 5), ("key", 800000), ("accumulator", 31), ("partial_sum", 2239)]:
        fault = create_fault(0.15, "flip_bit", "helper.worker.1", None, memory=memory, bit=bit, persistent=True)
        scenarios[f"stuck-{memory}-{bit}"] = UNIFORM | {"cluster": {"workers_per_operator": 3}, "faults": [fault]}
    return scenarios


def create_guard_scenarios() -> dict[str, Table]:
    """Loses the nodes that hold a reversal, or are building one."""
    return {
        f"hostile-{action}": HOSTILE
        | {
            "faults": [
                create_fault(0.2, action, "leader.coordinator.primary", at_phase="spread"),
                create_fault(0.45, action, "helper.worker.all", at_phase="spread"),
                create_fault(0.8, action, "leader.worker.1", at_phase="seal"),
            ]
        }
        for action in ("pause", "wipe", "power_loss")
    }


def create_large_scenarios() -> dict[str, Table]:
    """Hits several workers at once, in operators that have roles, and in ones that have gateways too."""
    scenarios = {}
    for name, cluster in [("roles", ROLE_CLUSTER), ("gateways", {"workers_per_operator": 34})]:
        for action in ("pause", "partition", "power_loss", "hang_disk"):
            faults = [create_fault(0.5, action, "leader.coordinator.primary", None, at_phase="seal")]
            for progress, operator, seconds in [(0.25, "helper", 6), (0.5, "leader", None)]:
                target, *others = (f"{operator}.worker.{index}" for index in range(0, 12, 2))
                faults.append(create_fault(progress, action, target, seconds, other_targets=others, at_phase="seal"))
            settings = {"catalog_rows": ROLE_CATALOG_ROWS, "cluster": cluster, "faults": faults}
            scenarios[f"{name}-six-workers-{action}"] = GAUSSIAN | settings
    # Each flip is set on enough workers that one of them has the role with that memory.
    for memory, operator, count in [("key", "helper", 6), ("accumulator", "helper", 6), ("serving_table", "leader", 4)]:
        target, *others = (f"{operator}.worker.{index}" for index in range(count))
        faults = [create_fault(0.3, "flip_bit", target, 1, memory=memory, other_targets=others)]
        scenarios[f"roles-flip-{memory}"] = add_roles(GAUSSIAN) | {"faults": faults}
    return scenarios


def add_roles(settings: Table) -> Table:
    """A flip targets a fixed worker, whose role may lack that memory, so `settings` must have none."""
    catalog_rows = max(settings.get("catalog_rows", 0), ROLE_CATALOG_ROWS)
    return settings | {"catalog_rows": catalog_rows, "cluster": settings.get("cluster", {}) | ROLE_CLUSTER}


def create_range_scenarios(scenarios: dict[str, Table]) -> dict[str, Table]:
    """Repeats some of `scenarios` with three ranges of two workers, or with two ranges that have roles."""
    cluster = {"workers_per_operator": 6, "min_range_count": 3}
    role_cluster = {"workers_per_operator": 8, "min_range_count": 2, "min_workers_for_roles": 2}
    clusters = {
        "kill-nodes-gaussian": cluster,
        "wipe-nodes-false-checksums": cluster,
        "flips-and-crashes": cluster,
        "private-crashes": cluster,
        "random-uniform": cluster,
        "hostile-power_loss": role_cluster,
        "single-links": role_cluster,
    }
    geometry = {"catalog_rows": 13000, "section_rows": 2048}
    return {f"ranges-{name}": scenarios[name] | geometry | {"cluster": cluster} for name, cluster in clusters.items()}


def format_entries(table: Table) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def format_scenario(name: str, settings: Table) -> str:
    """Returns the TOML text. The seed and the catalog size derive from `name`."""
    seed = zlib.crc32(name.encode())
    scenario: Table = {
        "name": name,
        "seed": seed,
        "catalog_rows": [2003, 4097, 9000, 20000][seed % 4],
        "phones_per_round": 200,
        "rounds": 9,
        "arrival": {"concurrency": 160},
    } | settings
    text = format_entries({key: value for key, value in scenario.items() if not isinstance(value, dict | list)})
    for key, value in scenario.items():
        if isinstance(value, dict):
            text += f"\n[{key}]\n{format_entries(value)}"
        elif isinstance(value, list):
            text += "".join(f"\n[[{key}]]\n{format_entries(table)}" for table in value)
    return text


def create_scenarios() -> dict[str, str]:
    """Returns the TOML text of each scenario by its name."""
    scenarios = create_action_scenarios() | create_flip_scenarios() | create_mixed_scenarios()
    scenarios |= create_random_scenarios() | create_guard_scenarios()
    scenarios |= {
        f"roles-{name}": add_roles(settings)
        for name, settings in scenarios.items()
        if all(fault["action"] != "flip_bit" for fault in settings.get("faults", []))
    }
    scenarios |= create_large_scenarios() | create_range_scenarios(scenarios)
    return {name: format_scenario(name, settings) for name, settings in scenarios.items()}
