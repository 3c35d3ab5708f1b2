"""Prints golden.txt: the formats of src/lib.rs and src/value.rs, written again in the plainest way.

Needs the `cryptography` package. The tests read the output, and do not run this.
"""

import hashlib
import math
import struct
import zlib

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

SEED = bytes(range(32))
SITE_KEY = bytes(range(100, 132))
VALUE_KEY = b"0123456789ABCDEFGHIJKLMNOPQRSTUV"
TAG = struct.pack(">QHQQQ", 0x0102030405060708, 9, 10, 11, 12)


def times(a, b):
    product = 0
    for bit in range(7, -1, -1):
        product <<= 1
        if product & 0x100:
            product ^= 0x11D
        if b >> bit & 1:
            product ^= a
    return product


def value_at(x, anchors):
    """The polynomials through `anchors`, a dict from x to bytes, at `x`."""
    total = bytes(len(anchors[1]))
    for known, values in anchors.items():
        weight = 1
        for other in anchors.keys() - {known}:
            quotient = next(q for q in range(256) if times(q, known ^ other) == x ^ other)
            weight = times(weight, quotient)
        total = bytes(a ^ times(weight, b) for a, b in zip(total, values))
    return total


def deal(mode, n, t, batch, site_key):
    def derive(label, length):
        info = label + bytes([{"shamir": 1, "ssms": 2}[mode], t]) + TAG
        return HKDF(SHA256(), length, b"blindlog dealing 1", info).derive(SEED + site_key)

    def seal(x, plain):
        return AESGCM(derive(b"seal", 32)).encrypt(x.to_bytes(12, "big"), plain, TAG)

    def cut(whole):
        size = len(whole) // t
        return [whole[i * size : (i + 1) * size] for i in range(t)]

    padded = batch + b"\x80"
    if mode == "shamir":
        pieces = enumerate([padded] + [bytes(len(padded))] * (t - 1))
    else:
        pieces = enumerate(cut(padded + bytes(-len(padded) % t)), start=1)
    of_batch = {x: seal(x, piece) for x, piece in pieces}
    of_seed = dict(enumerate(cut(SEED + derive(b"mask", 32 * (t - 1)))))
    return {x: value_at(x, of_batch) + value_at(x, of_seed) for x in range(1, n + 1)}


def padme(size):
    """Algorithm 1 of Nikitin and others, PETS 2019."""
    if size < 2:
        return 1
    exponent = math.floor(math.log2(size))
    step = 2 ** (exponent - math.floor(math.log2(exponent)) - 1)
    return math.ceil(size / step) * step


def deal_value(mode, n, t, body):
    stripes = {"shamir": 1, "ssms": t}[mode]
    size = math.ceil(padme(len(body)) / stripes)
    padded = body.ljust(size * t, b"\0")
    pieces = [padded[i * size : (i + 1) * size] for i in range(t)]
    anchors = {
        x: AESGCM(VALUE_KEY).encrypt(bytes([stripes, t, x]) + bytes(9), piece, b"")
        for x, piece in enumerate(pieces, start={"shamir": 0, "ssms": 1}[mode])
    }
    return [value_at(x, anchors) for x in range(1, n + 1)]


def vector(mode, n, t, size, site_key=b""):
    stored = hashlib.sha256()
    for x, body in deal(mode, n, t, bytes(i % 251 for i in range(size)), site_key).items():
        stored.update(struct.pack(">I", zlib.crc32(TAG + bytes([x]) + body)) + body)
    print(mode + "+site-key" * bool(site_key), n, t, size, stored.hexdigest())


for mode in ["shamir", "ssms"]:
    for n, t, size in [(7, 3, 0), (7, 3, 2), (7, 3, 99), (7, 3, 30001), (3, 2, 99), (12, 5, 99)]:
        vector(mode, n, t, size)
    vector(mode, 7, 3, 99, SITE_KEY)

for mode in ["shamir", "ssms"]:
    sizes = [0, 1, 2, 9, 1024, 1025, 8192, 8193, 70001]
    for n, t, size in [(7, 3, size) for size in sizes] + [(3, 2, 999), (12, 5, 999)]:
        fragments = deal_value(mode, n, t, bytes(i % 251 for i in range(size)))
        print("value", mode, n, t, size, hashlib.sha256(b"".join(fragments)).hexdigest())
