package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/sys/slab"
)

// slabs are for the messages and events of every payment.
type slabs struct {
	adds        slab.Of[lnwire.UpdateAddShort]
	notices     slab.Of[lnwire.PreimageNotice]
	fulfils     slab.Of[lnwire.UpdateFulfillHTLC]
	signatures  slab.Of[lnwire.CommitmentSigned]
	txids       slab.Of[chainhash.Hash]
	revocations slab.Of[lnwire.RevokeAndAck]
	committed   slab.Of[events.Committed]
	ended       slab.Of[events.Ended]
}
