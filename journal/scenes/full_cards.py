"""brink-1's scenes on cards of any fullness. It needs shared/bugs-0.6/brink on PYTHONPATH, root, and 5 cores.

    full_cards.py blackout|freeze|crowd PERCENT [control]

The cards are narrowed until the busiest is PERCENT used. `crowd` has no fault: they are narrowed just after all the
peers have connected together, to what 7,800 packets a second need. The control leaves out the last fault.
"""
import sys

from scene import CONTROL, run, say, sh

KIND, USE = sys.argv[1], int(sys.argv[2]) / 100
SERVING = 2 if KIND == "freeze" else 3
PEERS, RATE = 6000 * SERVING, 250 * SERVING
MEASURE = {"freeze": 15, "blackout": 20, "crowd": 5}[KIND]
NARROW = MEASURE + (0 if KIND == "crowd" else 10)
FAULT = NARROW + 11

WORKLOAD = f"""
seed = 1009
duration_s = {FAULT + 120}
warmup_s = 1
[phones]
count = {PEERS}
capacity_sat = 2_000_000
rtt_ms = [60, 180, 250]
[merchants]
count = 200
capacity_sat = 100_000_000
rtt_ms = [20, 60, 100]
[[flow]]
from = "phones"
to = "merchants"
rate = {RATE}
amount_sat = [8000, 300_000, 900_000]
"""
if KIND == "freeze":
    WORKLOAD += '[[fault]]\nat_s = 1\nkind = "kill"\nfor_s = inf\n'
elif KIND == "blackout" and not CONTROL:
    WORKLOAD += f'[[fault]]\nat_s = {FAULT}\nkind = "kill"\ntarget = "all"\nfor_s = 2\n'


def tcp():
    counts = {}
    for name in "snmp", "netstat":
        with open("/proc/net/" + name) as f:
            rows = [line.split() for line in f if line.startswith("Tcp")]
        counts.update(zip(rows[0][1:], map(int, rows[1][1:])))
    return counts


def scene(start):
    bench = start(WORKLOAD, "--hub-cores 3 --hub-machines 3 --own-cores")

    def goodput():
        (then, before, _), _, (now, paid, _) = bench.progress()[-3:]
        return (paid - before) / (now - then)

    bench.until(MEASURE)
    bench.limit_packets(100_000)
    bench.until(NARROW)
    usual = 7800 if KIND == "crowd" else max(sent for sent, _ in bench.packets().values()) / (NARROW - MEASURE)
    packets = int(usual / USE)
    for n in 1, 2, 3:
        sh(f"tc class change dev lo parent 1: classid 1:{n} htb rate {packets * 20_000 * 8}bit overhead 20000 burst 1000k cburst 1000k quantum 60000")
    last = [bench.now(), bench.packets(), tcp()]

    def report():
        (then, cards, counts), last[:] = last, [bench.now(), bench.packets(), tcp()]
        age = last[0] - then
        rate = lambda name: f"{name} {(last[2][name] - counts[name]) / age:.0f}"
        say("    cards", *(f"{(sent - cards[m][0]) / age / packets:.0%}+{(lost - cards[m][1]) / age / packets:.0%}" for m, (sent, lost) in sorted(last[1].items())),
            *map(rate, ["ActiveOpens", "PassiveOpens", "TCPSynRetrans", "RetransSegs", "OutRsts", "TCPKeepAlive"]))

    bench.until(FAULT - 0.5)
    cards = bench.packets()
    say(f"before the fault: {goodput():.0f} payments a second, on cards of {packets} packets a second")
    report()
    bench.until(FAULT)
    if KIND == "freeze" and not CONTROL:
        bench.freeze(max(cards, key=lambda m: cards[m][0]), 2)
    # With no fault, the hub must serve all along. After one, the last 10 s begin 60 s after it has ended.
    calm, served = KIND == "crowd" or CONTROL, False
    for since in range(5, 80, 5):
        bench.until(FAULT + since)
        report()
        served = goodput() >= 0.8 * RATE and bench.progress()[-1][2] >= PEERS + 200
        if calm and not served:
            break
        if served and since >= 20 and not calm:
            say(f"it serves all its peers {since} s after the fault")
            break
    if not served:
        yield f"after {since} s the hub makes {goodput():.0f} of {RATE} payments a second, and {bench.progress()[-1][2]} of {PEERS + 200} peers have a link"


run(scene, "the hub serves", cores=5)
