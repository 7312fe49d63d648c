"""A phone with two hubs is told the final no_route while the one hub that leads to the payee is offline.

The control gives the phone no second hub. It then gets the retryable peer_offline, and the same key pays once the hub is back.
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


def network(lab, pairs, sizes=((8_000_000, 4_000_000),)):
    """Returns hubs that are each other's routing peers, once each has all the public channels in its graph."""
    lab.chain = Chain(lab, 5)
    hubs = [Node(lab, "ABCDEF"[i], hub=True, flags=["--sell-liquidity"]) for i in range(max(map(max, pairs)) + 1)]
    for hub in hubs:
        hub.stop()
    for i, j in pairs:
        for a, b in (hubs[i], hubs[j]), (hubs[j], hubs[i]):
            a.edit(r"\Z", f'\n[[named_peer]]\nid = "{b.id}"\naddresses = {json.dumps(b.doors())}\nrouting = true\n')
    for hub in hubs:
        hub.start()
        lab.chain.pay([(script_of(hub.address()), 30_000_000) for _ in range(12)])
    lab.chain.mine(3)
    for hub in hubs:
        hub.synced()
    for i, j in pairs:
        wanted = [{"node_id": hubs[j].id, "capacity_sat": capacity, "push_msat": push * 1000} for capacity, push in sizes]
        txid = insist(hubs[i].call, "OpenChannels", idempotency_key=key(), channels=wanted)["txid"]
        must("the funding", lambda: txid in lab.chain.mempool())
    lab.chain.mine(7)

    def knows(hub):
        graph = hub.call("ListGraphChannels")["channels"]
        return len(graph) == len(pairs) * len(sizes) and all(e.get("policy") for c in graph for e in c["ends"])

    for hub in hubs:
        must("the graph", lambda: knows(hub), 60)
    return hubs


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
    A, B = network(lab, [(0, 1)])
    payee, payer = wallet(lab, "payee", B, (2_000_000, 1_000_000)), Node(lab, "payer")
    relay = Relay(lab, A)
    payer.connect(A, relay)
    time.sleep(0.5)
    lab.open(A, payer)
    if not CONTROL:
        other = Node(lab, "other", hub=True)  # It has no routing peer.
        other.deposit(20_000_000, 20_000_000)
        payer.connect(other)
        time.sleep(0.5)
        lab.open(other, payer)
    insist(payer.pay, payee.invoice(1000), idempotency_key=key())
    invoice, name = payee.invoice(1000), key()
    relay.refusing = True
    relay.reset()
    must("the link to drop", lambda: not all(c["online"] for c in payer.channels()))
    first = attempt(payer.pay, invoice, idempotency_key=name)[1]
    relay.refusing = False
    must("the link to return", lambda: all(c["online"] for c in payer.channels()), 60)
    second = attempt(insist, payer.pay, invoice, idempotency_key=name, seconds=10)[1]
    if second or first and not first.retryable:
        yield f"while its hub was offline the payer got {first}; with the hub back, the same key got {second}"


run(scene, "the failure was retryable, and the retry paid")
