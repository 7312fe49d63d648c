"""A payment to an offer at the payer's own hub that fails once is sent again through that hub as a trampoline, at ten times the fee.

The payee stops just after it has given its invoice, and is back 25 s later. The control pays a BOLT 11 invoice instead.
"""
import os
import sys

sys.path.insert(0, os.path.join(os.getcwd(), "..", "shared", "bugs-0.4", "kit"))
from rig import *


def insist(call, *args, seconds=40, **fields):
    """Repeats a call while it is retryable."""
    end = time.monotonic() + seconds
    while True:
        answer, refusal = attempt(call, *args, **fields)
        if not refusal:
            return answer
        if not refusal.retryable or time.monotonic() > end:
            raise refusal
        time.sleep(0.3)


def wallet(lab, name, hub, *sizes):
    """A phone with a policy for receiving, and a channel for each (capacity, its own balance)."""
    phone = Node(lab, name)
    phone.connect(hub)
    must("the hub to see the phone", lambda: any(p["node_id"] == phone.id and p["connected"] for p in hub.call("ListPeers")["peers"]))
    for size in sizes:
        lab.open(hub, phone, *size)
    phone.call("SetReceiving", policy={"fee_limit_msat": 20_000_000, "trust_unconfirmed": True, "node_id": hub.id})
    return phone


def scene(lab):
    lab.chain = Chain(lab, 5)
    hub = lab.hub = Node(lab, "hub", hub=True, flags=["--sell-liquidity"])
    hub.deposit(*[20_000_000] * 6)
    payee, payer = wallet(lab, "payee", hub, (1_000_000, 500_000)), Node(lab, "payer")
    payer.connect(hub, Relay(lab, hub, 0.8))
    must("the hub to see the phone", lambda: any(p["node_id"] == payer.id and p["connected"] for p in hub.call("ListPeers")["peers"]))
    lab.open(hub, payer)
    offer = insist(payee.call, "CreateOffer", idempotency_key=key(), amount_msat=100_000_000, description="tea")["offer"]["text"]
    method, fields = ("PayInvoice", {"invoice": payee.invoice(100_000)["text"]}) if CONTROL else ("PayOffer", {"offer": offer})
    name = key()
    paying = Later(insist, payer.call, method, 60, idempotency_key=name, seconds=60, **fields)
    must("the payment to begin", lambda: payer.call("GetPayment", idempotency_key=name))
    payee.kill()
    time.sleep(25)
    payee.start()
    paying.join()
    if paying.refusal:
        raise RuntimeError(f"it was not paid: {paying.refusal}")
    fee, tries = paying.answer["payment"]["fee_msat"], [(f["status"], "trampoline" if f["trampoline"] else "forward") for f in hub.call("ListForwards")["forwards"]]
    say("fee", fee, tries)
    if fee != 11_000:
        yield f"the hub's fee for this forward is 11,000 msat, and the payer was charged {fee} for the same channel"


run(scene, "the payer paid the forwarding fee")
