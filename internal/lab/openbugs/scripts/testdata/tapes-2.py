"""A phone's first HTLC for an offer at the next hub is always refused for its expiry, so the payment does not go on if the app closes.

The control pays a BOLT 11 invoice of the same wallet, and closes the app at the same moment.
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
    payer.connect(A, Relay(lab, A, 0.6))
    must("the hub to see the phone", lambda: any(p["node_id"] == payer.id and p["connected"] for p in A.call("ListPeers")["peers"]))
    lab.open(A, payer)
    offer = insist(payee.call, "CreateOffer", idempotency_key=key(), amount_msat=5_000_000, description="tea")["offer"]["text"]
    name = key()
    if CONTROL:
        Later(payer.pay, payee.invoice(5000), idempotency_key=name)
    else:
        Later(payer.call, "PayOffer", idempotency_key=name, offer=offer)
    # The hub lists a trampoline payment only once its HTLC is committed at both ends.
    if not within(40, lambda: A.call("ListForwards")["forwards"], 0.02):
        raise RuntimeError("the HTLC was never committed")
    payer.kill()
    if not within(10, lambda: any(e["kind"].endswith("RECEIPT") and e["status"] == "succeeded" for e in payee.call("ListHistory")["entries"])):
        tries = [(f["status"], f.get("detail")) for f in A.call("ListForwards")["forwards"]]
        yield f"the app closed after its HTLC was committed, and the payee was not paid, though all fees are the defaults and there is room. The hub has {tries}"


run(scene, "the payment went on without the app")
