# surge-1: refusing requests lowers an overloaded hub's goodput

Open. A review of changed tests found that the model of [admission control](../admission.md) had a surge of 20 s, where the model that it replaced had one of 50 s.
Payers retry for 30 s, so the shorter surge ended before the retries had built up. With 50 s at four times the capacity, the leanest 5 s carry 76% of the capacity, against a target of 90%.

The cause is the cost of the requests, which the model puts at a sixtieth of a payment each. With the old model's batching and delays the figure is 74%, and with free requests too it is 95%.
The old design refused payments in the phone, and its model charged nothing for telling the phones.

[Fewer retries and steering by the standing wait](../admission.md#what-to-steer-by) narrowed it. The worst of eight seeds now has 87%, and the worst p99 is 1.58 s. No real run has met the targets.

Since payers [hold off](../admission.md#holding-off), the model meets both targets, which `TestALongSurgeKeepsGoodput` checks. The bug stays open for the real runs.
