"""A wallet of 0.6.0 has a tower of this release. The tower is backed up and restored as docs/tower.md says, while the wallet runs.
The wallet then runs 15 s more, stops in order, and the hub publishes a state that was revoked after the backup.

If the wallet called its channel guarded, the tower must punish. With `rerun` the wallet is also started once more after the restore.
In the control the tower is only restarted. It needs 0.6.0, in SPLICED_RELEASES/adab0879 or else in SPLICED_OLD_BIN.
"""
import os
import shutil
import sys
import time

sys.path[:0] = [os.path.join("..", "shared", "bugs-0.4", "kit"), os.path.join("..", "shared", "bugs-0.6", "sentry")]
from rig import CONTROL, must, run, say
from towers import WORDS, Tower, copy_of, guard, mine, old_commitment, spend, ward

OLD = os.path.join(os.environ.get("SPLICED_RELEASES", ""), "adab0879", "spliced")
if not os.path.exists(OLD):
    OLD = os.path.join(os.environ["SPLICED_OLD_BIN"], "spliced")


def scene(lab):
    chain, hub = lab.begin()
    tower = Tower(lab)
    phone = ward(lab, "phone", tower.flags(), program=OLD)

    def pay():
        for _ in range(2):
            hub.pay(phone.invoice(50_000))
        time.sleep(1)
        must("the guard", lambda: guard(phone) == "guarded", 80)

    def stop_tower():
        tower.process.terminate()
        tower.process.wait()

    pay()
    stop_tower()
    backup = shutil.copytree(tower.dir, tower.dir + ".backup")
    tower.start()
    pay()
    old = copy_of(hub)
    time.sleep(3)
    pay()
    phone.stop()  # so that the tower has it all
    phone.start()
    time.sleep(5)
    stop_tower()
    if not CONTROL:
        shutil.rmtree(tower.dir)
        shutil.copytree(backup, tower.dir)
    tower.start()
    if "rerun" in WORDS:
        phone.stop()
        phone.start()
    time.sleep(15)
    said = guard(phone)
    phone.stop()
    hub.stop()
    cheat = old_commitment(lab, hub, phone.chan, old)
    chain.rpc("lab_force", cheat.hex())
    chain.mine()
    mine(lab, [tower], 1500, 300)
    mine(lab, [tower], 25, 1, 0.2)
    at, sat = min(((i, sat) for i, (sat, _) in enumerate(cheat.outputs) if sat > 1000), key=lambda o: o[1])
    punished = bool(spend(chain, (cheat.id, at)))
    say(f"the wallet said {said}; breach events {len(tower.events('breach'))}; punished {punished}")
    if said == "guarded" and not punished:
        yield f"the wallet said guarded, and the tower has left the cheat's {sat} sat alone"


run(scene, "the tower has punished, or the wallet did not rely on it")
