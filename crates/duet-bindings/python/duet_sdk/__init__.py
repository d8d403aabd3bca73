"""The Duet phone SDK: private training and recommendations."""

from ._generated.duet_sdk import (
    Ack,
    CacheInfo,
    Cancellation,
    DuetError,
    FetchedRows,
    ModelRow,
    PhoneOptions,
    Rating,
    SessionReport,
    SimilarTrack,
)
from ._phone import ERROR_CLASSES as _variants
from ._phone import Phone

CancelledError = _variants["Cancelled"]
CaptivePortalError = _variants["CaptivePortal"]
InternalError = _variants["Internal"]
InvalidArgumentError = _variants["InvalidArgument"]
OptedOutError = _variants["OptedOut"]
OutdatedDeploymentError = _variants["OutdatedDeployment"]
OutdatedSdkError = _variants["OutdatedSdk"]
RefreshRequiredError = _variants["RefreshRequired"]
RejectedError = _variants["Rejected"]
StorageError = _variants["Storage"]
TokenRequiredError = _variants["TokenRequired"]
UnavailableError = _variants["Unavailable"]
WrongClockError = _variants["WrongClock"]

__all__ = [
    "Ack",
    "CacheInfo",
    "Cancellation",
    "CancelledError",
    "CaptivePortalError",
    "DuetError",
    "FetchedRows",
    "InternalError",
    "InvalidArgumentError",
    "ModelRow",
    "OptedOutError",
    "OutdatedDeploymentError",
    "OutdatedSdkError",
    "Phone",
    "PhoneOptions",
    "Rating",
    "RefreshRequiredError",
    "RejectedError",
    "SessionReport",
    "SimilarTrack",
    "StorageError",
    "TokenRequiredError",
    "UnavailableError",
    "WrongClockError",
]
