# Two leads on what protects a phone with no coin

**Found by** the model that played dishonest peers, by reading.

**An opener keeps the phone's floor down.** A phone refuses a commitment rate under half of its floor, and raised that only while no fee update was pending. With one always pending, the floor stayed at 1 sat/vB, and the opener
could later drop the rate so far that the phone could not leave. The floor now follows the lowest rate that is settled or pending. `TestAnOpenerCannotKeepAPhonesFloorDown`. It costs nothing.

**Outputs that come later make the held coin too small.** Not reproduced. A phone asks for half as much again as the child's price. And a commitment that cannot reach the market has no room for many outputs: its opener
cannot pay for them, or the allowance is spent. A test for it passed without any change.
