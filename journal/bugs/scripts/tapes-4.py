"""A wallet that has started without its vault never answers the repeat of a call that succeeded long before.

The control leaves the vault running.
"""
import os
import sys

sys.path.insert(0, os.path.join(os.getcwd(), "..", "shared", "bugs-0.4", "kit"))
from rig import *


def scene(lab):
    _, hub = lab.begin()
    tool, folder, port = [os.path.join(os.path.dirname(lab.spliced), "splicekeeper"), "vault"], os.path.join(lab.dir, "vault"), lab.port()
    ask = lambda *words: subprocess.run([*tool, *words, "--dir", folder], check=True, capture_output=True, text=True).stdout
    public, token = re.search("[0-9a-f]{66}", ask("init"))[0], re.search(r"keep_\S+", ask("token", "all"))[0]
    vault = lab.spawn("vault", [*tool, "run", "--dir", folder, "--listen", f"{LOOPBACK}:{port}"])
    phone = Node(lab, "phone", flags=["--vault", f"{public}@{LOOPBACK}:{port}", "--vault-token", token])
    must("the vault", lambda: phone.call("GetRecovery")["recovery"]["vault"]["protected"])
    phone.connect(hub)
    must("the hub to see the phone", lambda: any(p["connected"] for p in hub.call("ListPeers")["peers"]))
    lab.open(hub, phone)
    phone.deposit(200_000)
    calls = {"PayInvoice": {"invoice": hub.invoice(1000)["text"]}, "Keysend": {"node_id": hub.id, "amount_msat": 5000},
             "CreateInvoice": {"amount_msat": 5000}, "Withdraw": {"address": hub.address(), "amount_sat": 20_000}}
    for method, fields in calls.items():
        phone.call(method, idempotency_key=method, **fields)
    time.sleep(3)
    phone.stop()  # This seals the state, so the vault has all four.
    if not CONTROL:
        vault.terminate()
        vault.wait()
    phone.start()
    repeats = {method: Later(phone.call, method, 30, idempotency_key=method, **fields) for method, fields in calls.items()}
    for method, repeat in repeats.items():
        repeat.join()
        say(method, f"{repeat.took:.1f} s", repeat.refusal or "answered")
        if repeat.refusal and repeat.refusal.code == "no_answer":
            yield f"the repeat of {method} had no answer in 30 s"
    say("GetPayment says", phone.call("GetPayment", idempotency_key="PayInvoice")["payment"]["status"])


run(scene, "each repeat was answered")
