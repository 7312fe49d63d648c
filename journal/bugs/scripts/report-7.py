"""A wallet is paid 300,000 sat 17 times within one block, and its channel has room for none of those. All must arrive by two splices.

With `control` it is paid twice.
"""
import os
import sys

sys.path.insert(0, os.path.join("..", "shared", "bugs-0.6", "arrival"))
from wallets import *


def scene(lab):
    chain, hub, _ = begin(lab)
    payer, _ = lab.phone("rich", capacity=8_000_000, push=7_000_000)
    w = wallet(lab, first=50_000)
    before, invoices = total(w), [w.invoice(300_000) for _ in range(2 if CONTROL else 17)]
    for later in [Later(insist, payer.pay, invoice, 100) for invoice in invoices]:
        later.join()
    must("the receipts", lambda: all(w.invoice_now(invoice)["received_msat"] for invoice in invoices))
    if not chain.mine_until(lambda: all(w.invoice_now(invoice)["status"] == "paid" for invoice in invoices), 80, 0.7):
        raise RuntimeError("the payments did not arrive")
    if (splices := sum(row["kind"] == "splice" for row in w.books()[0])) > 2 or len(w.channels()) > 1:
        yield f"{len(invoices)} payments took {splices} splices and {len(w.channels())} channels"
    if not total(w) == sum(e["change_msat"] for e in history(w)) == before + len(invoices) * 297_000_000:
        yield f"the total went from {before} to {total(w)} msat"
    if (sums := hub.books()[1])["wallet_difference_msat"] or sums["channels_difference_msat"]:
        yield "the hub's export does not reconcile"


run(scene, "the payments arrived by two splices")
