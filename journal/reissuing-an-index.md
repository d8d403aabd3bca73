# Reissuing an index

A growth and most changes of parameters alter no track of the index. Yet no refresh succeeded until a new one was built.

| Option | Result |
|---|---|
| Phones accept an index with an earlier `change_count` | Phones of 0.5.0 compare the counts, and would fail at once where they now wait. After a growth, the workers would have to answer page fetches of two geometries. |
| Harmless changes do not raise the count | The count is in the released record, and phones and the audit use it for more. |
| Both operators sign the same tracks under a new record (chosen) | No phone changes. A refresh still waits, but only for a copy and a load. |

Each operator's builder reads the records of the changes itself, gathers the pages from its own workers' memory, and pads them to the new number. The signature and the distribution are those of a build.
A worker keeps its planes through a growth until the successor is loaded, in the memory that is reserved for a second index.

The new version is the earlier one plus 1, and not the latest. Removals are listed after an index's version, so the latest would skip those in between. It would also reset the index's age.

An index is no longer a function of its version alone. If a reissued one is lost everywhere while that version is still the latest, the built one has the same number.
A reissued record therefore has a zero `record_hash`, and yields to a built one. A refresh that spans that replacement fails once. The simulation's checker derives from the records which earlier version a reissued index may have,
and compares it with that version's index.

A build is still needed, and refreshes wait for it, after a restore and after a change of the rule, the boundary or the quality row. So it is if the version right after the index added or removed tracks,
or after three failed attempts. A build that is running at the change ends first.

The wait has not been measured on a large catalog.
