# Binding directories and connections

## The problem

Version 0.2.2 trusted whatever directory it was given. With one follower on the directory of an earlier deployment, the
three replicas reported versions 4, -1 and 4 at the same log index, and the follower was a ready voter: both first groups
have the same group ID and the same terms, so Raft took the foreign entries for its own. A certificate did not help either.
It proves the operator, whose authority survives a change of parameters, so a worker with other parameters joined.

## Directories

| Option | Result |
|---|---|
| The deployment ID in the Raft store's identity | Covers no worker, and needs a migration of the store. The store must be opened to read it, and redb rewrites a file that was not closed, so a refusal would change the directory. |
| A marker file with JSON content | A damaged bit would stop a node that otherwise repairs itself. |
| An empty file whose name is the binding (chosen) | Atomic without a temporary file, and has no content to damage. |

A coordinator directory of 0.2.2 has no marker, and stores no deployment ID: the ID enters only the signatures. So the ledger
is replayed in memory, on a copy of the database, and the resulting state must verify against both signatures. The error
cannot name the other deployment in this one case.

- The first idea was to refuse on any command that fails. That is wrong: the helper commits a proposal before it verifies it,
  so an honest log can hold a bad signature. Only the resulting state is judged.
- The co-signed state is the same at both operators, so it does not show the party. The kinds of commands do: only a leader
  logs `Propose` and `Commit`, and only a helper `Append`. A store that holds a snapshot and no such command is refused.
- A ledger with no co-signed block cannot be attributed, holds no ack, and is bound.
- Both parties' workers store the same blobs, so an unmarked worker directory shows only its deployment.

## Connections

| Option | Result |
|---|---|
| The ID in the certificate | Certificates are issued by `duet init`, before the deployment exists. |
| The ID in ALPN | The handshake fails with an alert that names neither ID. |
| Two headers on each request (chosen) | The refusal names both IDs and is a `NotSent` error, which every caller already treats as an outage. |

The affiliation is a parameter of `Tls::load`, so no client or server can be built without one.

## Phones

The length of a request depends on the catalog, and was checked before the deployment, once for the declared length and once
in the decoder. Both gave a rejection, which makes the phone drop an upload that may be acked. The header is now read first.
Only a declared length above 1 MiB, which no catalog produces, is still rejected unread.

## The status

"Accepting uploads" came from the directory that the scheduler had last broadcast, and the rows from the workers' latest
reports. A new primary broadcasts no directory for 1.5 s. The headline is now a function of the status that it heads.

## The rules in 0.5.0

A directory without that file, such as one from version 0.2.2, is bound only if its contents belong to the node. A worker's
files are stored under their deployment's ID. A coordinator replays its ledger in memory, and requires that both operators
of this deployment signed it and that its own party wrote the log. If the ledger is unreadable, start the coordinator with
an empty directory, and it catches up from the others.
