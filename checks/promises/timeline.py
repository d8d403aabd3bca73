"""What had been observed by a given time."""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import accumulate


class Timeline:
    """The running maximum of (time, number) observations, such as versions or rounds."""

    def __init__(self, observations: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(observations)
        self.times_us = [time_us for time_us, _ in ordered]
        self.maxima = list(accumulate((number for _, number in ordered), max, initial=-1))

    def get_maximum_before(self, time_us: float) -> int:
        """Returns -1 if nothing was observed before `time_us`."""
        return self.maxima[bisect_left(self.times_us, time_us)]
