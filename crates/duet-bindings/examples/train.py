"""Enrolls a phone, rates, trains and recommends. Usage: train.py DEPLOYMENT ISSUER_KEY STATE_DIRECTORY"""

import asyncio
import subprocess
import sys
from pathlib import Path

from duet_sdk import Phone, Rating


def request_token(issuer_key: str, public_key: str) -> str:
    """An app sends public_key to its account service. Here the duet command takes that service's part."""
    command = ["duet", "token", "issue", "--key", issuer_key, "--subject", public_key, "--device-key", public_key]
    return subprocess.check_output(command, text=True).strip()


async def main(deployment: str, issuer_key: str, state_directory: str) -> None:
    phone = Phone(Path(deployment).read_text(), state_directory)
    phone.set_token(request_token(issuer_key, phone.get_public_key()))

    phone.set_ratings([Rating(row=3, value=5.0), Rating(row=17, value=4.0), Rating(row=42, value=1.0)])
    report = await phone.run_session()
    print(f"upload {report.ack.upload_id} is in round {report.ack.round}")

    await phone.refresh_cache()
    for track in phone.recommend_tracks(count=5):
        print(f"track {track.row}: {track.value:.2f}")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    asyncio.run(main(*sys.argv[1:]))
