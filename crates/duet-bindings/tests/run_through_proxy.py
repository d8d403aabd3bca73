"""Runs one session through an HTTP proxy. Arguments: DEPLOYMENT DIRECTORY TOKEN PROXY_URL"""

import asyncio
import sys
from pathlib import Path

from duet_sdk import Phone, PhoneOptions, Rating

phone = Phone(Path(sys.argv[1]).read_text(), sys.argv[2], PhoneOptions(upload_delay_ms=0, proxy_url=sys.argv[4]))
phone.set_token(sys.argv[3])
asyncio.run(phone.run_session([Rating(row=3, value=5.0)]))
