# upkeep-12: a machine that is added during an upgrade cannot go back

Found by the model that tested the operator's tools. 0.6.0 wrote `api.require_history` into every new machine's settings, and 0.5.0 refused that key.

**Now.** A cluster is shared only with the last release, and this one writes no key that 0.6.0 lacks. So the script holds with no change to the product, once it takes 0.6.0 as its old program.

**Test.** `TestAMachinesSettingsHaveOnlyKeysOfTheLastRelease` keeps it so. It compares what a hub's machine writes with the keys that 0.6.0 wrote.
