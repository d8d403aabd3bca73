"""Issues a Duet device token with PyJWT 2.16: issue_token.py ISSUER_KEY.pem SUBJECT DEVICE_KEY_HEX [ALGORITHM]"""

import base64
import hashlib
import json
import sys
import time
from pathlib import Path

import jwt

VALIDITY_SECONDS = 30 * 24 * 3600


def encode_base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def issue_token(issuer_key_pem: str, subject: str, device_key: bytes, algorithm: str = "EdDSA") -> str:
    jwk = json.dumps({"crv": "Ed25519", "kty": "OKP", "x": encode_base64url(device_key)}, separators=(",", ":"))
    thumbprint = encode_base64url(hashlib.sha256(jwk.encode()).digest())
    claims = {"sub": subject, "aud": "duet", "exp": int(time.time()) + VALIDITY_SECONDS, "cnf": {"jkt": thumbprint}}
    return jwt.encode(claims, jwt.Key.load(issuer_key_pem, algorithm), algorithm=algorithm)


if __name__ == "__main__":
    _, key_path, subject, device_key_hex, *algorithm = sys.argv
    print(issue_token(Path(key_path).read_text(), subject, bytes.fromhex(device_key_hex), *algorithm))
