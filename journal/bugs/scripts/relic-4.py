"""A hub that 0.6.0 made runs the new release, and is not finalized yet. It has a queued splice-in, and less than `sweep_keep_sat` besides.

Its cold sweep must leave that money. The control finalizes the upgrade first. SPLICED_OLD_BIN has the programs of 0.6.0.
"""
import os
import sys

sys.path.insert(0, os.path.join(os.getcwd(), "..", "shared", "bugs-0.6", "upkeep"))
from common import *


def scene(lab):
    new, lab.spliced = lab.spliced, os.path.join(os.environ["SPLICED_OLD_BIN"], "spliced")
    chain, hub = lab.begin(cluster={}, coins=(20_000_000,) * 10)
    phone, channel = lab.phone("phone")
    customer = lab.newcomer("customer")
    phone.stop()
    hub.call("SpliceIn", idempotency_key="top-up", channel=channel, amount_sat=150_000_000)

    def restart(settings=()):
        for machine in hub.machines:
            machine.stop()
            for old, changed in settings:
                machine.edit(old, changed)
        for machine in hub.machines:
            machine.start(wait=False)
        hub.settled()

    def swept(blocks):
        sums = []
        for _ in range(blocks):
            time.sleep(6)
            sums += [sat for txid in chain.mempool() for script, sat in chain.outputs(txid) if script == script_of(COLD)]
            chain.mine(3)
        return sums

    restart(sweeping(100_000_000, 50_000_000))
    say("0.6.0 swept", swept(2))
    for machine in hub.machines:  # so that the control can finalize before the first sweep
        machine.edit("^sweep_above_sat = .*", "sweep_above_sat = 900000000")
    lab.spliced = new
    restart()
    if CONTROL:
        must("the new format", lambda: hub.cli("cluster", "finalize").returncode == 0)
    restart([("^sweep_above_sat = .*", "sweep_above_sat = 100000000")])
    sums = swept(4)
    say("the new release swept", sums)
    must("the customer", lambda: any(p["node_id"] == customer.id and p["connected"] for p in hub.call("ListPeers")["peers"]), 60)
    _, refusal = attempt(hub.call, "OpenChannels", idempotency_key=key(), channels=[{"node_id": customer.id, "capacity_sat": 5_000_000}])
    if sums:
        yield f"{sum(sums)} sat of the 47,000,000 that were free went cold, though 50,000,000 are to be kept; an opening of 5,000,000: {refusal or 'made'}"


run(scene, "the sweep left what is to be kept")
