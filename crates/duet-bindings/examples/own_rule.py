"""Trains with the app's own rule, on `duet local --app-supplied-rule`. Usage: own_rule.py DEPLOYMENT ISSUER_KEY STATE"""

import asyncio
import sys
from pathlib import Path

import numpy
from duet_sdk import ModelRow, Phone
from train import request_token

RATINGS = {3: 1.0, 17: 0.5, 42: -1.0}
UNIT, LEARNING_RATE, REGULARIZATION = 1024, 0.1, 0.1


async def main(deployment: str, issuer_key: str, state_directory: str) -> None:
    with Phone(Path(deployment).read_text(), state_directory) as phone:
        phone.set_token(request_token(issuer_key, phone.get_public_key()))
        await phone.flush_outbox()
        fetched = await phone.fetch_rows(list(RATINGS))

        # Solves for the listener's vector, and takes one gradient step on the tracks' vectors.
        tracks = numpy.array([row.lanes[:64] for row in fetched.rows]) / UNIT
        targets = numpy.array([RATINGS[row.row] for row in fetched.rows])
        listener = numpy.linalg.solve(tracks.T @ tracks + REGULARIZATION * numpy.eye(64), tracks.T @ targets)
        errors = targets - tracks @ listener
        steps = numpy.zeros((len(tracks), 68), dtype=numpy.int32)
        steps[:, :64] = numpy.rint(UNIT * LEARNING_RATE * numpy.outer(errors, listener))

        updates = [ModelRow(row=row.row, lanes=step.tolist()) for row, step in zip(fetched.rows, steps, strict=True)]
        ack = await phone.upload_rows(updates)
        print(f"version {fetched.version} has the error {numpy.abs(errors).mean():.3f}; acked in round {ack.round}")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    asyncio.run(main(*sys.argv[1:]))
