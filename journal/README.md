# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. Its figures are those of its time, and the
[manual](../README.md#documentation) has the current ones. [bugs/](bugs) has an entry for each single bug, named after its symptom.

## Keys and cryptography

- [Key construction](key-construction.md)
- [One tree for a session](shared-tree.md)
- [Sections of a catalog](sections.md)
- [A compact key](compact-key.md)
- [The sparsity check](sparsity-check.md)
- [The compact, authenticated fetch](authenticated-fetch.md)
- [The algebra and the kernel of the range check](range-check-algebra.md)
- [Running the range check in the ingest path](range-check-in-the-protocol.md)
- [Screening uploads before their checks](screening.md)
- [The limit on a contribution's norm](upload-limits.md)
- [The helper signs an upload's expiry](signed-expiry.md)
- [Certificates that do not grow for ever](bounded-certificates.md)

## Exact totals

- [Narrow, verified totals and evaluation on arrival](verified-totals.md)
- [Predicting a segment's round](round-prediction.md)
- [Narrow evaluation](narrow-evaluation.md)
- [Rows of 4 bits](four-bit-rows.md)
- [Dividing a further pass](further-passes.md)
- [Correcting wrapped lanes](correcting-wraps.md)
- [Both bounds of 2^-40 in the largest rounds](failure-bounds.md)
- [Damaged copies](damaged-copies.md)
- [The plausibility guard](guard.md)
- [The guard after the range check](guard-after-the-range-check.md)
- [Checking every row by default](checking-every-row.md)
- [Checking every row on separate machines](every-row-on-separate-machines.md)
- [The kernel of the check of every row](every-row-kernel.md)

## Speed

- [The update kernel](update-kernel.md)
- [The fetch kernel](fetch-kernel.md)
- [The kernels on Zen 3](zen3-kernels.md)
- [How near the kernels are to their roofline](kernel-roofline.md)
- [The cost of the range check's kernel, and scans of 128 keys](range-check-cost.md)
- [The sampler of the operators' noise](noise-sampler.md)
- [The server's CPU outside the kernels](server-cpu.md)
- [Copies, system calls and packets](io-cost.md)
- [The cost of a byte](cost-of-a-byte.md)
- [Egress](egress.md)
- [Recycling blob files](file-recycling.md)
- [A publication beside requests](publication.md)
- [Roles, and balancing load between workers](roles.md)
- [What the workers of a saturated fleet wait for](idle-cores.md)
- [The coordinators' throughput](coordinator-throughput.md)
- [The release profile](release-profile.md)
- [Profiles of the slow modes and of the commands](profiles-of-modes-and-commands.md)

## Overload and partial faults

- [Admission at a worker](admission.md)
- [Pacing and overload](pacing.md)
- [Limits that follow the measured throughput](flow-control.md)
- [The pace of the answers to fetches](pace-of-answers.md)
- [Credits for sessions](credits.md)
- [Transport between nodes](transport.md)
- [Relaying through the leader](relay.md)
- [Gateways, standby and exclusion](gateways.md)
- [Broken links between workers](broken-links.md)
- [One failure detector, and a proxy for any call](failure-detector.md)
- [One table of links](table-of-links.md)
- [One table of leases](leases.md)
- [Moving the leadership off a primary that half fails](leadership.md)
- [An orderly stop](orderly-stop.md)
- [What the status can know about phones](status-evidence.md)

## The ledgers and recovery

- [The two ledgers](ledger.md)
- [Versioned rules, the ledger's time, and retention](ledger-rules.md)
- [Raft on old, empty and corrupt disks](raft-restart.md)
- [Binding directories and connections](ownership.md)
- [Operator setup and the local launcher](operator-setup.md)
- [Operator updates and co-signed changes](operator-updates.md)
- [Approvals live only in memory](approvals-in-memory.md)
- [A ledger that may be old needs evidence from outside](confirming-restored-ledgers.md)
- [One co-signed retention, and no inferred deletions](cosigned-retention.md)
- [Both operators can release a round below its minimum](releasing-a-small-round.md)
- [A restore keeps the counts](restore-keeps-the-counts.md)
- [Continuing after every copy is lost](abandoning-lost-data.md)
- [Recording a version before it is served](recording-versions.md)

## A large and changing catalog

- [Growing the catalog while rounds run](growing-the-catalog.md)
- [Adding and removing tracks](adding-and-removing-tracks.md)
- [One conversion between rules, and statuses in an export](converting-rows.md)
- [Uploads over ranges of rows](ranges-of-rows.md)
- [Ranges of rows: who holds which, and fetches and the index over them](range-assignment.md)
- [A worker's threads and memory](worker-threads-and-memory.md)
- [Versions that cost only their changed rows](delta-storage.md)
- [Commands that held whole models](whole-models-in-commands.md)
- [The model behind `duet plan`](sizing-model.md)

## Learning and recommendations

- [The phone's training rule](training-rule.md)
- [The unit of the training rule](rule-unit.md)
- [At 200 rounds an epoch, biases alone predicted better](embedding-noise-in-predictions.md)
- [The ranking rule](ranking-rule.md)
- [The index](index.md)
- [Reissuing an index](reissuing-an-index.md)
- [The quality signal](quality-signal.md)
- [Rating files: read only what is stated](rating-files-read-only-what-is-stated.md)

## Privacy

- [Limiting what the sums reveal](sum-leakage.md)
- [Which rounds take libraries](library-rounds.md)
- [What the ranking rule's cover costs, and what it does not hide](ranking-cover.md)
- [The differential-privacy mode](differential-privacy.md)
- [The ranking rule in the differential-privacy mode](ranking-under-operator-noise.md)
- [One deviating operator](deviating-operator.md)
- [Leaks that stay open](leaks-that-stay-open.md)

## The phone

- [The phone SDK: timeouts, state and CPU](phone-sdk.md)
- [The phone's connection](phone-transport.md)
- [A phone knows which uploads are its own](phone-history.md)
- [The operators tell a phone that it has lost its history](lost-history.md)
- [A table of listings knows which rounds it covers](durable-listings.md)

## Methods of testing

- [The simulator](simulator.md)
- [A seeded simulation of the production code](seeded-simulation.md)
- [Verifying the protocol logic](verification.md)
- [The load machines](load-machines.md)
- [Fault tests had been weakened after they failed](weakened-fault-tests.md)
- [Tests of the commands and the promises had been weakened](weakened-command-tests.md)
- [The fault tests since 0.4.0](fault-tests-since-0-4-0.md)

## Measurements

- [The baseline](baseline.md)
- [From 20 machines to 1,000](scaling.md)
- [What the fixes of 0.4.0 cost in throughput](cost-of-the-fixes.md)
- [0.5.0 against 0.4.0 on one idle machine](one-machine-comparison.md)
- [The round on separate machines](round-on-separate-machines.md)
- [Where a round's time goes](where-the-time-goes.md)
- [The runs of release 0.5.0 on separate machines](release-runs.md)

## Reviews and independent tests, by language models

- [Review of the version 2 cryptography, 2027-01-08](cryptography-review.md)
- [Review of the range check and of the signed expiry](range-check-review.md)
- [Review of coded keys, corrected rows, abandonments and the index](review-of-coded-keys-and-corrections.md)
- [Review of the changing catalog, compact keys and ranges](review-of-the-changing-catalog.md)
- [Review of the quality signal and of the last fixes of 0.5.0](review-of-the-quality-signal.md)
- [The independent check under saturating load](independent-check.md)
- [An independent test of the fixes of 0.5.0](independent-test-of-the-fixes.md)
- [Independent test of the changing catalog, ranges and deltas](independent-test-of-catalog-and-ranges.md)
- [The check of release 0.5.0](check-of-release-0-5-0.md)
- [Independent test of the upgrade from 0.4.0 and of the new features](independent-test-of-the-upgrade.md)
