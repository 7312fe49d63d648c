"""The hub force-closes a payee's channel while a forward is held there. The forward then ends: it is settled, or with `failed` it is timed out.

Long afterwards, `spliced forwards HASH` must not list its HTLC as still in flight. In the control the phone closes.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path[:0] = ["../shared/bugs-0.4/kit"]
from rig import *

FAILS = "failed" in sys.argv[1:]


def scene(lab):
    chain, hub = lab.begin()
    (payer, _), (payee, channel) = lab.phone("payer"), lab.phone("payee")
    invoice, preimage = hold_invoice(payee, 30_000)
    attempt(payer.pay, invoice, 1)
    must("the payment to be held", lambda: payee.invoice_now(invoice)["status"] == "held")
    (payee if CONTROL else hub).call("CloseChannel", channel=channel, force=True)
    must("the close", chain.mempool)
    chain.mine(3)
    payee.synced()
    if FAILS:
        payee.call("CancelInvoice", payment_hash=invoice["payment_hash"])
    else:
        payee.call("SettleInvoice", preimage=preimage)

    def mine(blocks, until=lambda: False):
        for _ in range(0, blocks, 4):
            if not until():
                chain.mine(4)
                for node in hub, payer, payee:
                    node.synced()
                time.sleep(0.1)

    mine(400, lambda: payer.payment(invoice)["status"] != "pending")
    outcome = payer.payment(invoice)["status"]
    if outcome != ("failed" if FAILS else "succeeded"):
        raise RuntimeError(f"the payment is {outcome}")
    mine(300)
    say(hub.cli("forwards", invoice["payment_hash"]).stdout)
    if stuck := hub.call("ListForwards", payment_hash=invoice["payment_hash"]).get("in_flight"):
        yield f"300 blocks after the payment {outcome}, the hub lists it in flight, as {[h['status'] for h in stuck]}"


run(scene, "a finished forward is not in flight")
