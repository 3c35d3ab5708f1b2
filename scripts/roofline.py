"""What this machine can do without the program: the CPU that a write's bytes need, and its disk's speed."""

import mmap
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

PIECE_BYTES = 256 << 10
PIECES = 1024
FILE_BYTES = 64 << 20
NODES = 10


@dataclass
class Prices:
    """CPU seconds for each byte."""

    cipher: float
    socket: float
    keepers_disk: float
    acceptors_disk: float

    @classmethod
    def measure(cls, keepers_folder: Path, acceptors_folder: Path) -> "Prices":
        return cls(cipher_price(), socket_price(), disk_price(keepers_folder), disk_price(acceptors_folder))

    def of_write(self, value_bytes: int, acceptor_copies: float) -> dict[str, float]:
        """CPU seconds, by cause. The value comes from a client, goes to two more keepers, and is dealt."""
        between_nodes = 2 + acceptor_copies
        return {
            # Sealed once and opened from the client's TLS; then TLS at both ends of each link.
            "AES": value_bytes * self.cipher * (2 + 2 * between_nodes),
            # The sending half of the client's connection is not the cluster's.
            "TCP": value_bytes * self.socket * (0.5 + between_nodes),
            "files": value_bytes * (3 * self.keepers_disk + acceptor_copies * self.acceptors_disk),
        }


def price_of(move_piece: Callable[[], object]) -> float:
    began = time.process_time()
    for _ in range(PIECES):
        move_piece()
    return (time.process_time() - began) / (PIECES * PIECE_BYTES)


def cipher_price() -> float:
    speed = ["openssl", "speed", "-mr", "-seconds", "1", "-bytes", "16384", "-evp", "aes-256-gcm"]
    lines = subprocess.run(speed, capture_output=True, text=True, check=True).stdout.splitlines()
    return 1 / next(float(line.split(":")[-1]) for line in lines if line.startswith("+F:"))


def socket_price() -> float:
    """Sending and receiving, over the loopback."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as sender:

        def receive() -> None:
            with server.accept()[0] as receiver:
                buffer = bytearray(PIECE_BYTES)
                while receiver.recv_into(buffer):
                    pass

        thread, piece = threading.Thread(target=receive), os.urandom(PIECE_BYTES)
        thread.start()
        price = price_of(lambda: sender.sendall(piece))
        sender.shutdown(socket.SHUT_WR)
        thread.join()
        return price


def disk_price(folder: Path) -> float:
    """Direct writes over a file that has its blocks already, as a recycled one does."""
    with tempfile.NamedTemporaryFile(dir=folder) as named, mmap.mmap(-1, PIECE_BYTES) as piece:
        piece.write(os.urandom(PIECE_BYTES))
        file = os.open(named.name, os.O_WRONLY | os.O_DIRECT)
        try:
            price_of(lambda: os.write(file, piece))
            os.lseek(file, 0, os.SEEK_SET)
            return price_of(lambda: os.write(file, piece))
        finally:
            os.close(file)


def disk_alone(folder: Path, seconds: float) -> dict[str, int]:
    """MB/s that ten threads get with direct, synced writes to new files, then over those, and with direct reads."""

    def rate(file: int, job: str) -> float:
        with mmap.mmap(-1, 2 << 20, mmap.MAP_PRIVATE) as page:
            page.madvise(mmap.MADV_HUGEPAGE)
            page.write(os.urandom(PIECE_BYTES))
            span = sys.maxsize if job == "new" else min(FILE_BYTES, os.fstat(file).st_size)
            moved, end = 0, time.time() + seconds / 3
            while time.time() < end:
                moved += (os.preadv if job == "read" else os.pwritev)(file, [memoryview(page)[:PIECE_BYTES]], moved % span)
                if job != "read":
                    os.fdatasync(file)
            return moved / (seconds / 3)

    with tempfile.TemporaryDirectory(dir=folder) as own, ThreadPoolExecutor(NODES) as pool:
        files = [os.open(f"{own}/{n}", os.O_RDWR | os.O_CREAT | os.O_DIRECT) for n in range(NODES)]
        rates = {job: round(sum(pool.map(rate, files, [job] * NODES)) / 1e6) for job in ["new", "over", "read"]}
        for file in files:
            os.close(file)
    return rates
