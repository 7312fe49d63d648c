"""A phone has two channels with its hub, and sleeps. The hub holds a payment for it, on the channel that the invoice names. The phone is woken 3 s later,
but that channel has been force-closed meanwhile. The other has room, so the hub must deliver the payment over it.

With `control` nothing is closed.
"""
import os
import sys

sys.path.insert(0, os.path.join("..", "shared", "bugs-0.4", "kit"))
from rig import *


def scene(lab):
    chain, hub = lab.begin()
    (payer, _), (phone, first) = lab.phone("payer"), lab.phone("phone")
    invoice = phone.invoice(10_000)
    second = lab.open(hub, phone)
    phone.stop()
    must("the phone to be offline", lambda: not hub.channel(first)["online"])
    payment = Later(payer.pay, invoice, 60)
    time.sleep(2)
    if not CONTROL:
        hub.call("CloseChannel", channel=first, force=True)
    time.sleep(1)
    phone.start()
    must("the phone to be back", lambda: hub.channel(second)["online"])
    payment.join()
    say(f"after {payment.took:.1f} s the payer has:", payment.refusal or payment.answer["status"])
    if payment.refusal or payment.took > 15:
        yield "the payee was back after 3 s with an open channel that had room, and the hub did not deliver the payment"


run(scene, "the payment was delivered when its payee came back")
