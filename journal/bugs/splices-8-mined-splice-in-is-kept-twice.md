# splices-8: a mined splice-in is kept back from the wallet a second time

**Found** by the model that tested splices. 144 blocks after a splice-in whose phone was away, a withdrawal was `insufficient_funds`. `withdraw all` was refused beside a splice-in that had its coin.

**Cause.** The only sign that an earmark had been served was the record of its spent coin, which is pruned after a day. `withdraw all` did not look at who held coins.

**Fix.** That record stays for as long as the earmark. `withdraw all` counts only the earmarks whose owners hold no coin. A record that 5e3de31 has already pruned does not come back, so that earmark lasts until its splice locks.

**Cost.** None.

**Tests.** `TestAServedEarmarkKeepsNothing`.
