"""A link that is reset while a peer's input waits has that peer read twice in one Step, and a good signature is refused.

A light phone with no coin has just started, and leaves a payment unread until its slower server has given a fee estimate.
Its link to the hub is reset meanwhile, and comes back at once. With `control` the link is left alone.
"""
import os
import sys
import threading
import time

sys.path[:0] = [os.path.join("..", "shared", "bugs-0.4", name) for name in ("kit", "servers")]
from electra import Electrum, Light, greet, serve_electrum
from rig import CONTROL, Later, Relay, must, run, say

ROUNDS = 6


def scene(lab):
    serve_electrum(lab)
    _, hub = lab.begin()
    quick, slow, relay = Electrum(lab), Electrum(lab), Relay(lab, hub)
    phone = Light(lab, "phone", [quick, slow])
    phone.connect(hub, relay)
    must("the hub to see the phone", lambda: any(p["node_id"] == phone.id and p["connected"] for p in hub.call("ListPeers")["peers"]))
    lab.open(hub, phone)
    answer = threading.Event()
    slow.before = lambda method, _: answer.wait(30) and None if method == "blockchain.estimatefee" else None
    for number in range(ROUNDS):
        answer.set()
        invoice = phone.invoice(10_000)
        phone.stop()
        answer.clear()
        phone.start()
        must("the link", lambda: any(p["connected"] for p in phone.call("ListPeers")["peers"]))
        payment = Later(hub.pay, invoice, 60)
        time.sleep(1)
        if not CONTROL:
            relay.reset()
            time.sleep(0.005)
            phone.connect(hub, relay)  # as an app does when its network changes
        time.sleep(1)
        waited = payment.is_alive()
        answer.set()
        payment.join()
        refused = [line for line in phone.log().splitlines() if "refused a message" in line]
        say(f"round {number}: waited {waited}, {payment.refusal or payment.answer['status']} in {payment.took:.1f} s, {len(refused)} refusals")
        if refused:
            yield "the phone refused an honest hub's signature: " + refused[0]
            return


run(scene, "no good signature was refused")
