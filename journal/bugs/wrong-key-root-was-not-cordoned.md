# A worker that decoded wrong key roots was not cordoned

**Problem.** In seed 1680 a worker with a stuck bit in the root of each decoded key refused uploads in 8 rounds, and stayed active. No total was wrong.

**Cause.** The root determines the key's ID, so `CheckState::combine` failed with `MismatchedParts` before any check started. Only a failed check led to a vote, and this refusal reported no worker.

**Fix.** If a partial check has another key ID than the key's terms, other workers decode the upload and vote on the ID. The worker that they outvote gets a `WrongCheck`, and two of those cordon it.
Reporting the evaluating worker without a vote would let a faulty combining worker cordon healthy ones. Different challenges or ranges are still no evidence, because healthy workers can have them.
