# The stated epsilon did not hold

There were three causes. The first is fixed.

## The order of a rating file

**Found** by a tester that is a language model. A linear test on `model.npy` told apart two files that differ in one line in 40 of 40 runs, where epsilon allows 58%.

**Cause.** `duet train` numbered users by first appearance, and that number seeds their sessions and rounds. In a file that is sorted by track, one line renumbered everybody.

**Fix.** With operator noise, users are sorted by ID, as tracks were. The IDs are public, as a deployment's lists are. It costs one sort.

**Test.** `a_model_with_operator_noise_does_not_depend_on_the_order_of_lines`.

## A restored phone state (open)

A phone counts its sessions in its own state, and a restored state equals the earlier one, so no code on the phone alone can notice. The operators could count
each device's uploads, but only in a durable table of every device that ever uploaded, which the ledger does not have. It was not built.

**Expected failure.** `a_restored_state_does_not_spend_the_privacy_budget_again`.

## An upgrade from 0.2.2 during a publication (open)

The two releases draw different noise from one seed, and 0.2.2 keeps no record of a released total. A fix would keep the old sampler for the rounds that
were sealed before the upgrade. It was not built.

**Expected failure.** `a_round_has_the_same_noise_before_and_after_the_upgrade_from_0_2_2`, which compares the samplers and runs no upgrade.
