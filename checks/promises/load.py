"""Generate open-loop payment load in the background."""

import random
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from client import Client
from ownership_payments import PAYMENT_RUNNERS
from payments import run_payment

MAX_CLIENT_COUNT = 200
HONEST_PAYMENTS_PER_SECOND = 25
MIXED_CLASSES = ("ordinary",) * 5 + ("repeated", "held", "held", "cancelled", "timeout", "near_expiry", "near_expiry")


@contextmanager
def generate_load(
    client: Client, seed: float, payments_per_second: float, classes: Sequence[str], pairs: Sequence[tuple[str, str]]
) -> Iterator[None]:
    """Start payments, drawn from `classes` and `pairs`, until the block exits. Then wait for their results."""
    generator = random.Random(seed)
    is_finished = threading.Event()
    futures: list[Future[None]] = []

    def submit_payments() -> None:
        next_time = time.monotonic()
        while not is_finished.wait(next_time - time.monotonic()):
            next_time += generator.expovariate(payments_per_second)
            sender, receiver = generator.choice(pairs)
            payment_class = generator.choice(classes)
            runner = PAYMENT_RUNNERS.get(payment_class, run_payment)
            futures.append(executor.submit(runner, client, payment_class, sender, receiver, generator.random()))

    with ThreadPoolExecutor(MAX_CLIENT_COUNT) as executor:
        scheduler = executor.submit(submit_payments)
        try:
            yield
            is_finished.set()
            scheduler.result()
            for future in futures:
                future.result()
        except BaseException:
            is_finished.set()
            client.is_stopping.set()
            client.network.kill_daemons()  # Ends the blocked requests, so that the executor can shut down.
            raise
