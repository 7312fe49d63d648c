# A phone sends less when its hub is slow

## The problem

[The cure for a full network](a-full-network.md) was the hub's alone. Our phones still sent more as their hub grew slower, in five ways.

| What a phone did | What it does now |
| --- | --- |
| It pinged after exactly 10 s of quiet, so a crowd that had connected together stayed in step. 6,000 phones sent 3,600 pings in one second | Each wait is shortened at random, by up to a half, a quarter, an eighth, and then a sixteenth |
| It redialled a second after each pass over the hub's addresses, however long the hub had kept it waiting | After a second slow pass it waits for half to all of the time that slow passes have taken. That is at most 12 s, or 3 s if a payment waits |
| A pong that TCP had to repeat made it dial the heirs, which costs as many packets as seven pings | While the hub says that it is overloaded, a pong has 1.5 s |
| All phones went back to their usual pings at the word that an overload was over | After an overload of over 10 s, each goes on sparing the hub for a random time of up to 30 s |
| TCP's keep-alives, every 15 s, filled the gaps that it left between pings. They were up to 6% of a full card | It sends none, as a light phone already did |

## Which jitter

| Option | Verdict, by arithmetic |
| --- | --- |
| From 5 to 15 s | It flattens a crowd in one round at no cost in pings, but an idle phone would leave a dead machine up to 5 s later |
| Always from 5 to 10 s | A third more pings, which are a quarter of an idle hub's packets |
| Always from 9 to 10 s | The first wave is still ten times the mean |
| A fixed random phase | A phone would ping on its beat even just after a payment |
| **Shorter by less and less** | The first wave is twice the mean, and an old link pings 3% more often |

`TestACrowdThatConnectedTogetherDoesNotPingTogether` plays 6,000 links for two minutes. Its worst second has under three times the mean, where it had ten.

## On the real programs

This is brink-1's power cut at two thirds of its size, so that it fits four cores: 12,200 peers, and cards that are about 75% used. The hub is the same in all three, and has none of this release's changes for a full network. Each row is one run on a busy host.

| Phones | Linked 20, 35 and 45 s after the fault | SYNs repeated in the first 45 s | All were linked after |
| --- | --- | --- | --- |
| As before | 3,854, 4,555, 8,066 | 152,000 | 55 s |
| With the jitter and the waits between passes | 5,597, 11,243, 12,023 | 68,000 | 55 s, and all but 11 after 50 |
| With all five | 9,050, 11,939, 12,200 | 67,000 | 45 s |

**These runs show only how the crowd gets in.** All three failed the scene's test of goodput, since the peers had one core and fell behind on the chain.
In each the cards also overflowed again, in one burst, when the hub told all its peers that the overload was over. Two runs in which it never told them had no such burst.

So on a network that has lately been full, the hub's word of an overload or of its end now **rides** with each link's next write, which is usually a pong. That works with phones of 0.6.0 too, and costs a payer one needless question.
With blocks of ten minutes, which spare the peers' core, the scene passed in 60 s both with and without the riding, but was stopped before the overload ended. One longer run with it took 85 s, after its peers had stalled before the fault, and had no burst in its last 20 s. **So the riding is not shown to cure the relapse on the real programs.**

## What it costs

An idle phone that has been kept waiting finds a hub that is back up to 12 s later. A wake or a new payment ends that wait. During an overload, and for up to 30 s after a long one, a phone with no signature outstanding leaves a silent machine a second later.
