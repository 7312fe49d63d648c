# relay-5: the parts of a relay that an override has lost are not booked

Open. The payer's shard books a relay when its last part ends, so nobody books one that this shard has lost. Booking each part whose relay is unknown would count some twice: shards repeat
preimages when asked, and the relay is made again if its HTLC was only waiting to be locked in. No money is lost. `TestOpenBugRelay5TheBooksAddUpAfterAnOverrideOfOneShard` shows it.
