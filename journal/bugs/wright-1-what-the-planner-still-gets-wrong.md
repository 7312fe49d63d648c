# wright-1 to wright-4: what the planner of coins still gets wrong

**Found by** the model that attacked the fixes of hooper-1 to hooper-3. All four are open, and no cure has been tried. All but wright-2 came with the planner.

- **wright-1.** A claim of 300,000 sat waits for an unmined close with four payments of 350,000, though the coin can pay for only one of them, and is lost when fees double. `waits` compares their sum, and not the part that the coins could save.
  See `TestOpenBugAClaimWaitsForPaymentsThatItsCoinCannotSave`.
- **wright-2.** A claim with 124 blocks left pays 58% of its amount to pool two coins, and the claim that it evicts is lost. `spares` holds one rival's fee to the limit, but the floor is the sum of all. It has no test.
- **wright-3.** Once fees rise by over a quarter, a child no longer counts as healthy. A claim then evicts it for 35,052 sat, where waiting cost 18,590, since the plan counts no fees. See `TestOpenBugAClaimThatCanWaitOutbidsAStuckChild`.
- **wright-4.** In two random scenes, scarce coins went to small claims while a larger one was lost. They were not traced, and may be potter-9.

**Why the planner stays.** The same model ran 319 fresh random scenes on real processes, with and without it. With it the phone claimed more in 64 and less in 10: 496.9 million sat against 446.9, for 2.5% more in fees.
