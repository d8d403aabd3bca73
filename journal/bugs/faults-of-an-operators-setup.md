# Faults of an operator's setup

Testers, which are language models, found these in 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| `--delete-expired` left the old secret in the target of a linked `root.key`. | The rename replaced the link. It also reset the owner and the mode, ignored the umask, and wrote through a stale staging file. | `Destination` in `duet-io` resolves links and keeps the attributes. A key with a second hard link is refused. |
| The Kubernetes Jobs failed. | They mounted no `root.key`, and only their schema was checked. | `.ci/test_deploy.py` runs their commands with the mounted files. |
| A worker under a quota of 0.1 cores reported a utilization of 0.11. | The meter divided by the thread count. It also counted idle processors outside the affinity. | It uses the quota and the affinity. A quota that other processes share still counts in full. |
| A restarted worker was refused for 4 s in 25 of 150 restarts. | The primary sees a connection close only during a poll, and a late report undid even that. | On a conflict the primary pings the address. The process that answers there gets it. In the simulation that takes the restart from 4.2 s to under 1.5 s. |
| Operators on different releases were "unreachable". | The handshake's error was dropped. | Both ends record it. A caller that offers no `duet/` protocol is ignored. |
| `DuetSlowRequests` fired at 2.1 s. | Its threshold of 3 s lay inside a bucket. | The histogram has that bound, and a test compares every alert with the live bounds. |
| An empty `DUET_LOG` hid the warnings, and other empty variables stopped the node. | Each parser got the empty string. | An empty variable counts as unset. |
