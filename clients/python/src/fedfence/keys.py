"""Ed25519 and ECDSA P-256 keys in the encodings of the device protocol."""

import hashlib
import re
import secrets

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, utils
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from fedfence.encoding import ID_SIZE
from fedfence.errors import InvalidDataError

_ED25519_PREFIX = b"\x01"
_P256_PREFIX = b"\x02"
_PUBLIC_KEY_SIZES = {_ED25519_PREFIX: 33, _P256_PREFIX: 66}
_SCALAR_SIZE = 32


class PrivateKey:
    """A signing key. `public_key` is its algorithm byte, followed by the public key."""

    def __init__(self, algorithm: str, seed: bytes) -> None:
        """`algorithm` is "ed25519" or "p256". `seed` is the Ed25519 seed or the P-256 scalar."""
        self._text = f"{algorithm}:{seed.hex()}"
        self._key: ed25519.Ed25519PrivateKey | ec.EllipticCurvePrivateKey
        if algorithm == "ed25519":
            self._key = ed25519.Ed25519PrivateKey.from_private_bytes(seed)
            self.public_key = _ED25519_PREFIX + self._key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        elif algorithm == "p256":
            self._key = ec.derive_private_key(int.from_bytes(seed, "big"), ec.SECP256R1())
            point = self._key.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
            self.public_key = _P256_PREFIX + point
        else:
            raise InvalidDataError(f"algorithm is {algorithm!r}, expected 'ed25519' or 'p256'")

    @classmethod
    def generate_random(cls, algorithm: str = "ed25519") -> "PrivateKey":
        return cls(algorithm, secrets.token_bytes(_SCALAR_SIZE))

    @classmethod
    def parse_text(cls, text: str) -> "PrivateKey":
        """Parse the result of format_text. The error never quotes `text`."""
        match = re.fullmatch(r"(ed25519|p256):([0-9a-fA-F]{64})", text)
        if match is None:
            raise InvalidDataError("private key is not 'ed25519:' or 'p256:' followed by 64 hexadecimal digits")
        return cls(match[1], bytes.fromhex(match[2]))

    def format_text(self) -> str:
        """Return the secret in the form of identity files."""
        return self._text

    def sign_message(self, message: bytes) -> bytes:
        if isinstance(self._key, ed25519.Ed25519PrivateKey):
            return self._key.sign(message)
        scalars = utils.decode_dss_signature(self._key.sign(message, ec.ECDSA(SHA256())))
        return b"".join(scalar.to_bytes(_SCALAR_SIZE, "big") for scalar in scalars)


def is_public_key(public_key: bytes) -> bool:
    return len(public_key) == _PUBLIC_KEY_SIZES.get(public_key[:1])


def compute_fingerprint(public_key: bytes) -> bytes:
    return hashlib.sha256(public_key).digest()[:ID_SIZE]


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    if not is_public_key(public_key) or len(signature) != 2 * _SCALAR_SIZE:
        return False
    try:
        if public_key.startswith(_ED25519_PREFIX):
            ed25519.Ed25519PublicKey.from_public_bytes(public_key[1:]).verify(signature, message)
        else:
            r, s = int.from_bytes(signature[:_SCALAR_SIZE], "big"), int.from_bytes(signature[_SCALAR_SIZE:], "big")
            key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), public_key[1:])
            key.verify(utils.encode_dss_signature(r, s), message, ec.ECDSA(SHA256()))
    except (InvalidSignature, ValueError):
        return False
    return True
