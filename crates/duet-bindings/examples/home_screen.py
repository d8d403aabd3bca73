"""Shows a home screen from the whole catalog. Usage: home_screen.py DEPLOYMENT ISSUER_KEY STATE_DIRECTORY"""

import asyncio
import sys
import time
from pathlib import Path

from duet_sdk import Phone, Rating, UnavailableError
from train import request_token

MAX_CACHE_AGE_SECONDS = 24 * 3600


async def refresh_if_old(phone: Phone, issuer_key: str) -> None:
    """This is the only step that uses the network. An app runs it in the background."""
    info = phone.get_cache_info()
    if info is not None and time.time() - info.refresh_unix_seconds < MAX_CACHE_AGE_SECONDS:
        return
    phone.set_token(request_token(issuer_key, phone.get_public_key()))
    try:
        await phone.refresh_cache()
    except UnavailableError:
        if info is None:
            raise


def print_tracks(title: str, tracks: list[Rating]) -> None:
    print(title)
    for track in tracks:
        print(f"  track {track.row}: {track.value:.1f} stars predicted")


async def main(deployment: str, issuer_key: str, state_directory: str) -> None:
    with Phone(Path(deployment).read_text(), state_directory) as phone:
        ratings = [Rating(row=3, value=5.0), Rating(row=17, value=4.0), Rating(row=42, value=1.0)]
        phone.set_ratings(ratings)
        await refresh_if_old(phone, issuer_key)

        tracks = phone.recommend_tracks(count=10)
        print_tracks("For you", tracks)
        liked_row, hidden_row = tracks[0].row, tracks[1].row

        print(f"Similar to track {liked_row}")
        for similar in phone.find_similar_tracks(liked_row, count=5):
            print(f"  track {similar.row}: similarity {similar.similarity:.2f}")

        phone.set_ratings([*ratings, Rating(row=liked_row, value=5.0)])
        tracks = phone.recommend_tracks(count=10, excluded_rows=[hidden_row])
        print_tracks(f"After you liked track {liked_row} and hid track {hidden_row}", tracks)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    asyncio.run(main(*sys.argv[1:]))
