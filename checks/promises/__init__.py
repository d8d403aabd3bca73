"""The checks. Each is a function that yields a message for every violation in a record."""

from collections.abc import Callable, Iterator

from record import Record

from . import availability, fetches, operator_updates, uploads, versions

CHECKS: list[Callable[[Record], Iterator[str]]] = [
    uploads.check_history_is_complete,
    uploads.check_acks_are_applied_once,
    uploads.check_listed_uploads_are_valid,
    uploads.check_valid_uploads_are_not_rejected,
    uploads.check_hostile_uploads_are_rejected,
    uploads.check_round_membership,
    uploads.check_sealed_rounds_stay_sealed,
    versions.check_operators_agree,
    versions.check_sums_are_exact,
    versions.check_noise_is_independent,
    versions.check_heads_are_ordered,
    versions.check_versions_follow_their_uploads,
    fetches.check_served_rows,
    fetches.check_fetched_rows,
    fetches.check_phones_never_go_back,
    availability.check_outages,
    availability.check_no_operator_publishes_alone,
    availability.check_acks_resume,
    operator_updates.check_reversals_are_exact,
    operator_updates.check_forged_values_are_reversed,
    operator_updates.check_restores_are_exact,
]


def find_violations(record: Record) -> dict[str, list[str]]:
    """Returns the messages of each check that fails, by the check's name."""
    return {check.__name__: messages for check in CHECKS if (messages := list(check(record)))}
