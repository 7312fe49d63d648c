package format

// Feature is something that a node may store, send to its other machines or offer to peers only from one format on,
// because the previous release could not read it. Its value is that format.
type Feature Number

// Has reports whether this process may use a feature.
func Has(f Feature) bool { return Active() >= Number(f) }

// The features of format 9, by area. They are deleted, with their checks, once Oldest is 9.

// On chain.
const (
	// TowerKeys lets a peer's commitments have a branch for its tower.
	TowerKeys Feature = 9
	// CloseFeeLeases has the shards lease the wallet's cover for the fees of strangers' closes.
	CloseFeeLeases Feature = 9
	// DelayedRefunds lets a payer's HTLC have no second stage on the payer's commitment.
	DelayedRefunds Feature = 9
	// ReserveChange lets a shard reuse the change of a reserve coin while the control group is silent.
	ReserveChange Feature = 9
	// KeptForwards lets the closes of stale channels tell each other what they have collected, so that a payee is repaid.
	KeptForwards Feature = 9
)

// Payments.
const (
	// PathKeys stores the path key of an incoming HTLC.
	PathKeys Feature = 9
	// BlindedPayments stores the blinded paths of a payment or a relay.
	BlindedPayments Feature = 9
	// BlindedForwards lets a blinded path pass through the node. Its onions are mailed and stored with their path keys.
	BlindedForwards Feature = 9
	// OnionMessages invites those, and lets a machine pass them to another.
	OnionMessages Feature = 9
	// InvoiceFinality lets a machine ask the shards whether a paid invoice is final.
	InvoiceFinality Feature = 9
	// DeliveredAmounts stores what the payee of a payment did not take.
	DeliveredAmounts Feature = 9
	// ArchivedPushes keeps what checks a debt note after its channel is archived.
	ArchivedPushes Feature = 9
	// LocalRelays takes a trampoline payment in a local onion.
	LocalRelays Feature = 9
	// OnionSeeds stores a seed with each HTLC that the node sends as a payer, and not its onion.
	OnionSeeds Feature = 9
	// PreimageNotices sends a preimage to the payer's shard, and to the payer, ahead of the gates.
	PreimageNotices Feature = 9
	// SuccessActions stores, with the invoice of a Lightning address, what else its server said.
	SuccessActions Feature = 9
)

// Sales and splices.
const (
	// SpliceOutHolds lets a channel tell the wallet of a splice-out that is not locked.
	SpliceOutHolds Feature = 9
	// ProvisionalCandidates stores a peer's splice before its last tx_complete.
	ProvisionalCandidates Feature = 9
	// FixedShortIDs stores that lnd has taken a channel as open, and so fixed its short channel id.
	FixedShortIDs Feature = 9
	// StandingOrders stores standing orders and a wallet's fee policy, and lets a hub ask a wallet for an invoice.
	StandingOrders Feature = 9
	// QueuedPushes lets a push wait for its channel's earlier splices.
	QueuedPushes Feature = 9
)

// Wallets and the chain.
const (
	// DateFloor lets a group's cursor carry the date of its block.
	DateFloor Feature = 9
	// SweepRemainders stores what a withdrawal of everything has left out.
	SweepRemainders Feature = 9
	// Timeline stores what a wallet's history shows and no other row has: descriptions, addresses and the times of blocks.
	Timeline Feature = 9
	// CloseAddresses lets a cooperative close pay an address outside the wallet.
	CloseAddresses Feature = 9
	// CurrentAddress lets a caller ask for the last address again.
	CurrentAddress Feature = 9
)

// Replication.
const (
	// ReplicaDigests lets a leader ask its followers for digests of their rows.
	ReplicaDigests Feature = 9
	// LinkBacklog lets a machine report how long its messages wait to leave.
	LinkBacklog Feature = 9
	// CPUUse lets a machine report how much of its cores it uses.
	CPUUse Feature = 9
	// PipelinedCopies lets a replica ask for several pieces of a copy at once.
	PipelinedCopies Feature = 9
	// HistoryBackfill lets an empty replica join its group first, and copy the penalty history afterwards.
	HistoryBackfill Feature = 9
	// DeclinedSearches marks the programs that say so when they keep no history of forwards.
	DeclinedSearches Feature = 9
)

// The vault.

// Calls and tokens.
const (
	// OwnKeys gives each token idempotency keys of its own.
	OwnKeys Feature = 9
	// TokenRotation lets a named token be given a new secret.
	TokenRotation Feature = 9
	// HistoryID lets the control group store the id of the node's history, and a shard end it.
	HistoryID Feature = 9
	// SupportQueries lets a machine ask the shards for their HTLCs in flight and their dormant capital.
	SupportQueries Feature = 9
)
