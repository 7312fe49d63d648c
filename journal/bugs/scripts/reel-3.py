"""A phone sends a keysend, and is then put back to an older copy of its directory and its mark, as a restore of the whole device does.
Its app retries the key just before the hub connects and proves the copy stale. With `invoice` it pays an invoice instead.

The key has paid, so it must not end as a final failure. In the control the retry comes just after the proof."""
import os
import sys

sys.path.insert(0, os.path.join("..", "shared", "bugs-0.4", "kit"))
from rig import *  # noqa: E402,F403


def scene(lab):
    chain, hub = lab.begin()
    payee, other = lab.phone("payee")
    road = Relay(lab, hub)
    phone, channel = lab.phone("phone", relay=road)
    method, request = "Keysend", {"node_id": payee.id, "amount_msat": 50_000_000, "hints": [payee.channel(other)["hint"]]}
    if "invoice" in sys.argv:
        method, request = "PayInvoice", {"invoice": payee.invoice(50_000)["text"]}
    pay = lambda: phone.call(method, 20, idempotency_key="tip-1", **request)
    marks, copy = os.environ["XDG_STATE_HOME"], os.path.join(lab.dir, "copy")
    phone.stop()
    shutil.copytree(phone.dir, copy)
    shutil.copytree(marks, marks + ".copy")
    phone.start()
    must("the payment", pay)
    time.sleep(3)
    phone.kill()
    road.hold()
    phone.dir, os.environ["XDG_STATE_HOME"] = copy, marks + ".copy"
    phone.start()
    if not CONTROL:
        early = Later(pay)
    time.sleep(0.5)
    road.release()
    must("the proof", lambda: phone.call("GetRecovery")["recovery"]["needed"])
    say("the retry:", attempt(pay)[1] if CONTROL else early.join() or early.refusal)
    phone.call("Recover")
    if not chain.mine_until(lambda: phone.channel(channel)["status"] == "closed", 30):
        raise RuntimeError("the old channel has not closed")
    _, refusal = attempt(pay)
    listed = [p["status"] for p in phone.call("ListPayments")["payments"]]
    if refusal.code != "outcome_unknown" or "failed" in listed:
        yield f"the payee has got {payee.balance()['local_msat'] // 1000 - 500_000} sat from the key, and after `recover` it says `{refusal}`, and is listed as {listed}"


run(scene, "the key's outcome is unknown")
