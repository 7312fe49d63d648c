"""A hub of three founders has gained a fourth machine. That one loses its host, and gets new addresses as operations.md says:
"edit `cluster.machines` on every machine and restart it". Every machine must start, and the hub must settle.

The control also writes `founders = 3`, unless `init` has.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path[:0] = ["../shared/bugs-0.4/kit", "../shared/bugs-0.4/backups"]
from hosts import *


def scene(lab):
    _, hub = begin(lab, hosts(lab, "host", 3))
    api, listen, mesh, new_listen, new_mesh = (lab.port() for _ in range(5))
    folder = os.path.join(lab.dir, "machine3")
    hub.cli("cluster", "add", folder, "--mesh", f"{LOOPBACK}:{mesh}", "--listen", f"{LOOPBACK}:{listen}", "--api", f"{LOOPBACK}:{api}").check_returncode()
    added = hub.adopt(folder, api, listen, Host(lab, "added"))
    hub.start(wait=False)
    hub.settled(120)

    added.kill()
    shutil.rmtree(os.path.join(added.dir, "data"))
    added.host = Host(lab, "replacement")
    added.edit(f':{mesh}"', f':{new_mesh}"')
    added.edit(f':{listen}"', f':{new_listen}"')
    added.start(wait=False)
    for founder in hub.machines[:3]:
        founder.edit(r"^\]", f'  {{ mesh = "{LOOPBACK}:{new_mesh}", peer = "{LOOPBACK}:{new_listen}" }},\n]')
        if CONTROL and "\nfounders = " not in open(os.path.join(founder.dir, "spliced.toml")).read():
            founder.edit(r"^self = ", "founders = 3\nself = ")
        founder.stop()
        founder.start(wait=False)
        if within(10, lambda: not founder.running()):
            yield f"{founder.name} has been stopped, and does not start again: {founder.log().splitlines()[-1]}"
            return
    hub.settled(120)


run(scene, "every machine starts with the new addresses")
