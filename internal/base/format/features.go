package format

// Feature is something that a node may store, send to its other machines or offer to peers only from one format on,
// because the previous release could not read it. Its value is that format.
type Feature Number

// Has reports whether this process may use a feature.
func Has(f Feature) bool { return Active() >= Number(f) }

// The features of format 10, by area. They are deleted, with their checks, once Oldest is 10.

// Storage and replication.
const (
	// RowCounts has a replica's digest say how many rows it has before the penalty history, and whether they were copied.
	RowCounts Feature = 10
	// HandOvers has the list of machines say whether others still lack a drained one's history of forwards.
	HandOvers Feature = 10
	// UnsoundReports has a replica's report say that its rows cannot be copied.
	UnsoundReports Feature = 10
	// DiscardReports has it say that it was emptied for a repair.
	DiscardReports Feature = 10
	// CrampedArchives has a history of forwards say that its disk has no room for more copies.
	CrampedArchives Feature = 10
)

// The payment path.
const (
	// JointMail stores all of a Step's letters and counters in one row.
	JointMail Feature = 10
	// FeeRows stores a change of only a channel's allowance or fee floor in a small row of its own.
	FeeRows Feature = 10
)

// Balancing.
const (
	// QueueWaits has a machine's report say how long its events are queued.
	QueueWaits Feature = 10
)

// The vault. A wallet that has one runs on one machine, and so always at Newest.
const (
	// CheckedPasses stores which entries of a wallet's vault come from reads that are known to have succeeded.
	CheckedPasses Feature = 10
	// PassSizes stores how much of those entries is rows, and when history was last pruned.
	PassSizes Feature = 10
	// StaleStates keeps the state that a vault has gone back to, until it has been refilled.
	StaleStates Feature = 10
	// FormerVaults stores every vault that has yet to hear that the wallet has left it.
	FormerVaults Feature = 10
	// EnrolmentChecksum gives the file with a wallet's claim a checksum.
	EnrolmentChecksum Feature = 10
	// WithheldWithdrawals is op.Withdrawal.Withheld.
	WithheldWithdrawals Feature = 10
	// PromisedRecords stores the last record that a repeated call's answer could rest on.
	PromisedRecords Feature = 10
)

// The tower.
const (
	// NamedTower stores a wallet's tower and token, so that a restore keeps them.
	NamedTower Feature = 10
)

// Debts, fundings and settlements.
const (
	// PeerSeals has a debt note's seal name its peer.
	PeerSeals Feature = 10
	// RefutedFundings stores that the chain has ruled out the funding of a channel that was taken on trust.
	RefutedFundings Feature = 10
	// DebtNotesByFunding keeps a note for each funding that a channel could close on, and lets one decide a push that a restore has left unknown.
	DebtNotesByFunding Feature = 10
	// LatePushes stores the forwards that a restart has had refused, and has the letter that books one as a loss, and the table in which that waits.
	LatePushes Feature = 10
	// DistrustedInvoices stores that an unpaid invoice's preimage is out, and that its cancel has been refused.
	DistrustedInvoices Feature = 10
)

// Keys and restores.
const (
	// KeyClaims is op.ClaimKey and its table.
	KeyClaims Feature = 10
	// AwaitedChannels is the list of those that have yet to confirm a resumed wallet, and op.Recovery.Unconfirmed.
	AwaitedChannels Feature = 10
	// AwaitedRetries is NoHistory in op.BindKey and op.Pay, op.Recover.RetriesEnded, and a review's record of that.
	AwaitedRetries Feature = 10
	// RetriesAfterOverrides is halt.Override.Retried.
	RetriesAfterOverrides Feature = 10
	// WithdrawnOffers names those in the backups that peers keep.
	WithdrawnOffers Feature = 10
	// LostSignatures is recovery.Guard.LostThrough.
	LostSignatures Feature = 10
)

// On chain.
const (
	// BoundedStrays lets a search leave out other people's commitments, and stores from which blocks it has.
	BoundedStrays Feature = 10
	// UnmatchedForwards is Uncollected and MayHaveKept in onchain.Status.
	UnmatchedForwards Feature = 10
	// FoundPreimages is op.FindPreimages.
	FoundPreimages Feature = 10
	// UnclosedChannels stores what a peer was paid in a lost channel that has yet to close.
	UnclosedChannels Feature = 10
	// NamedCloseFees is the class risk.NamedFees, with its letters and its two rows.
	NamedCloseFees Feature = 10
	// TimeoutParts is wallet.Need.Part.
	TimeoutParts Feature = 10
	// EmptyWallets is letters.ReserveCoins.Empty.
	EmptyWallets Feature = 10
	// LastingAbsences stores since when the wallet's look-ups have lacked an input. Before that the wallet gives nothing up on their word.
	LastingAbsences Feature = 10
)

// A wallet's history and balance.
const (
	// AmendedRows is the index of the payments and invoices whose money has not all stayed where it went, and op.Timeline's list of them.
	AmendedRows Feature = 10
	// StoredBooks is op.GetBooks.AsStored.
	StoredBooks Feature = 10
	// WalletSplices is op.WalletTx.Spliced.
	WalletSplices Feature = 10
	// BalanceCuts is op.Cut, and op.Unshown.Share.
	BalanceCuts Feature = 10
	// CurrentListings is op.ListChannels.Current.
	CurrentListings Feature = 10
	// TimedOutDeliveries lets the letter about an HTLC that has come back name the peer that never claimed it on chain.
	TimedOutDeliveries Feature = 10
)

// Payments that are spliced in.
const (
	// JoinedPushes is the peer feature of that name, and the further payments in a push's request and candidates.
	JoinedPushes Feature = 10
	// PricedPurchases stores that a queued purchase of capacity met the hub's terms when it came.
	PricedPurchases Feature = 10
	// AbandonedCandidates is op.Candidate.Abandoned.
	AbandonedCandidates Feature = 10
)

// Offers and onion messages.
const (
	// MessageSenders tells the machine that has an onion message's next link who sent it, and has it post those for a wallet.
	MessageSenders Feature = 10
)

// Tokens.
const (
	// EarlierSecrets is op.Token.Earlier.
	EarlierSecrets Feature = 10
)

// Wallets and sales.
const (
	// BumpLimits stores what a fee limit leaves for the unasked bumps of a wallet's transaction.
	BumpLimits Feature = 10
	// KeptMoney is op.GetWallet.WithKept, and op.Wallet.Kept.
	KeptMoney Feature = 10
	// UpdateEpochs stores under which signs of a restore a channel_update was signed.
	UpdateEpochs Feature = 10
	// DatedRequests is lnwire.InvoiceRequest.Time.
	DatedRequests Feature = 10
)
