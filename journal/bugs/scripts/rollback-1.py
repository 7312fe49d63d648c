"""A phone is killed while a withdrawal waits for its vault. It is restored elsewhere, and the vault then loses that restore.

The user may have withdrawn again on the new phone, so the old one must not send it when it next runs.
In the control there is no restore and no rollback, and the old phone must send it.
"""
import shutil
import sys

sys.dont_write_bytecode = True
sys.path[:0] = ["../shared/bugs-0.4/kit", "../shared/bugs-0.6/sealed"]
from vaults import *


def scene(lab):
    chain, hub = lab.begin()
    vault = Vault(lab)
    road = Relay(lab, vault)
    phone = Wallet(lab, "phone", vault.address(road), vault.token())
    phone.deposit(1_000_000)
    phone.call("SetForeground", foreground=True)
    time.sleep(1)
    request = {"idempotency_key": "rent", "address": hub.address(), "amount_sat": 300_000}
    before = hub.wallet()["spendable_sat"]
    road.hold()
    assert attempt(phone.call, "Withdraw", timeout=2, **request)[1]
    phone.kill()
    vault.stop()
    road.reset()
    road.release()
    shutil.copytree(vault.dir, vault.dir + ".backup")
    vault.start()
    if not CONTROL:
        Wallet(lab, "new", vault.address(), like=phone, flags=["--if-open", "resume"]).stop()
        vault.stop()
        shutil.rmtree(vault.dir)
        shutil.copytree(vault.dir + ".backup", vault.dir)
        vault.start()
    assert not chain.mempool()
    phone.start()
    must("the vault", lambda: phone.vault()["status"] == "attached")
    chain.mine()
    time.sleep(2)
    chain.mine(3)
    sent = within(5, lambda: hub.wallet()["spendable_sat"] > before)
    answer, refusal = attempt(phone.call, "Withdraw", **request)
    say("the key answers", refusal or answer)
    if CONTROL and not (sent and answer):
        yield "the only phone has not sent its withdrawal"
    if not CONTROL and (sent or not refusal or refusal.code != "outcome_unknown"):
        yield "the replaced phone has sent the withdrawal"


run(scene, "only a phone that cannot have been replaced sends it")
