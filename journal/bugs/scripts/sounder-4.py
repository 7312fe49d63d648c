"""A wallet is near its vault's quota, and refuses payments with the retryable `unavailable`. Its app retries one payment, under one key.

The refused calls must not use up the room that the wallet keeps for its peers and its closes. In the control the app only reads.
"""
import sys

sys.dont_write_bytecode = True
sys.path[:0] = ["../shared/bugs-0.4/kit", "../shared/bugs-0.6/sealed"]
from vaults import *


def scene(lab):
    _, hub = lab.begin()
    vault = Vault(lab, flags=["--quota-mib", "2"])
    relay = Relay(lab, vault)
    phone = Wallet(lab, "phone", vault.address(relay), vault.token())
    channel = phone.join()

    def fill():
        while within(2, lambda: phone.call("CreateInvoice", timeout=8, amount_msat=1000, description="x" * 600), 1):
            pass

    fill()
    assert "makes no invoice or payment" in phone.vault()["alarm"] and phone.vault()["status"] == "attached"
    bill, once, before = hub.invoice(10), key(), relay.carried
    for tries in range(1, 1501):
        if CONTROL:
            phone.call("GetBalance")
            continue
        paid, refusal = attempt(phone.pay, bill, timeout=10, idempotency_key=once)
        if paid:  # The end of a pass has made a little room.
            fill()
            bill, once = hub.invoice(10), key()
            continue
        assert refusal.retryable, refusal
        if "makes no invoice or payment" not in refusal.message:
            break
    time.sleep(6)
    said = phone.vault()
    say(f"{tries} calls sent {relay.carried - before} bytes to the vault")
    if said["status"] != "attached":
        closing = attempt(phone.call, "CloseChannel", timeout=10, channel=channel)[1]
        yield f"after {tries} refusals the wallet is {said['status']}, its channel is online: {bool(phone.channel(channel).get('online'))}, and a close gets {closing}"


run(scene, "the wallet keeps its peers")
