"""A wallet has room for a payment only in two channels together. With the argument payer, hub or payee, that party runs SPLICED_OLD_BIN.

Every invoice must be paid at once. With a new hub and a new payee it must buy no room, until the room has gone.
"""
import os
import sys
import time

sys.path.insert(0, os.path.join(os.getcwd(), "..", "shared", "bugs-0.4", "kit"))
from rig import Chain, Node, attempt, key, run, say


def scene(lab):
    def node(name, **options):
        return Node(lab, name, program=os.path.join(os.environ["SPLICED_OLD_BIN"], "spliced") if name.split()[0] in sys.argv else None, **options)

    lab.chain = Chain(lab, 5)
    hub = lab.hub = node("hub", hub=True, flags=["--sell-liquidity"])
    hub.deposit(*[20_000_000] * 6)
    payer = node("payer")
    payer.connect(hub)
    time.sleep(1)
    lab.open(hub, payer, 5_000_000, 4_000_000)
    for stated in 400_000, 0:
        payee = node(f"payee {stated}")
        payee.connect(hub)
        time.sleep(1)
        for capacity in 400_000, 300_000:
            lab.open(hub, payee, capacity, 100_000)
        payee.call("SetReceiving", policy={"fee_limit_msat": 50_000_000, "trust_unconfirmed": True})
        time.sleep(1)
        for has_room, invoice in (True, payee.invoice(stated)), (False, payee.invoice(stated)):
            refusal = attempt(payer.pay, invoice, 20, idempotency_key=key(), **({} if stated else {"amount_msat": 400_000_000}))[1]
            time.sleep(0.5)
            fee = payee.call("GetInvoice", payment_hash=invoice["payment_hash"])["invoice"]["opening_fee_msat"]
            say(f"stated {stated}, room {has_room}: {refusal or 'paid'}, fee {fee}")
            if refusal or fee and has_room and not {"hub", "payee"} & set(sys.argv):
                yield f"an invoice of {stated} sat got {refusal}, and cost {fee} msat"


run(scene, "every invoice was paid")
