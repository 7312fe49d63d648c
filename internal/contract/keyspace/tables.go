package keyspace

import "crypto/sha256"

// The prefixes of all keys, each with what follows it. Numbers in keys are big-endian. A prefix that a release
// has used keeps its meaning for good, unless a step in package migrate moves its rows.

// Channels.
var (
	Channels        = owned("c", aliasAt(0))  // alias, kind of row, and for some kinds an HTLC's id or an index
	LoadedChannels  = owned("a", aliasAt(0))  // alias
	ClosedChannels  = owned("z", aliasAt(0))  // alias
	FinishedSplices = owned("r", aliasAt(0))  // alias, idempotency key
	PenaltyHistory  = owned("H", aliasAt(0))  // alias, the last commitment that could hold the HTLCs, who offered them
	Receipts        = owned("V", aliasAt(0))  // alias, commitment number
	Forks           = owned("Y", aliasAt(0))  // alias, commitment number
	HistoryPruning  = owned("D", aliasAt(0))  // alias, and for receipts that wait a commitment number
	Orders          = owned("J", aliasAt(0))  // the order's id
	StandingOrders  = owned("Rj", aliasAt(0)) // the order's id
	StandingTrials  = owned("Rk", aliasAt(0)) // the order's id
	Debts           = owned("Rd", aliasAt(0)) // the alias of the lost channel
	ReserveCoins    = local("Rc")
	Proposed        = shared("Of")
	OldIDs          = shared("Ga") // the founding shard
	WatchedTxs      = shared("t")  // txid
	WatchedFates    = shared("f")  // txid
)

// Peers.
var (
	PeerAddresses = owned("A", hashOfRest)  // node id
	DialledPeers  = owned("P", hashOfRest)  // node id
	EvictedPeers  = owned("Z", hashOfRest)  // node id
	PeerLeads     = owned("Q", hashOfRest)  // node id
	PeerBlobs     = owned("S", hashOfRest)  // node id
	TrustedPeers  = owned("T", hashOfRest)  // node id
	PlacedOrders  = owned("Rl", hashOfRest) // node id
	Acceptances   = owned("Ra", hashAt(0))  // payment hash
	AdmittedPeers = owned("Rt", hashOfRest) // node id
	StrangerLease = shared("Rs")
	PayeeLease    = shared("Rw")
	CloseFeeLease = shared("Rz")
	NamedFeeLease = shared("Ry")

	ForgottenChannels = owned("Rg", hashOfRest) // node id
	ArchivedPushes    = owned("Rn", hashOfRest) // node id

	NodeAnnouncement = shared("Gn")
	PublicChannels   = shared("Gp")            // the short channel id of a funding
	Rebalancing      = owned("Gr", hashOfRest) // node id
)

// Payments and invoices.
var (
	Payments        = owned("p", hashAt(0))        // hash, and for an earlier payment that failed ':' and its idempotency key
	Invoices        = owned("i", hashAt(0))        // hash
	InvoiceKeys     = owned("hk", hashOfRest)      // idempotency key
	InvoiceExpiries = owned("hx", hashAt(8))       // time in milliseconds, hash
	InvoiceParts    = owned("hs", hashAt(0))       // hash
	PrunedPayments  = owned("hp", hashAt(0))       // hash. The prefix alone is a shared flag, set by the first pruning
	PrunedInvoices  = owned("hq", hashAt(0))       // hash
	ShortIDs        = owned("hn", hashOfKey)       // the short channel id of a confirmed funding
	Relays          = owned("ht", aliasAt(0))      // alias, the id of the incoming HTLC
	PaymentParts    = owned("hm", hashAt(0))       // hash
	PaidParts       = shared("hd")                 // the height by which the payment has expired, the origin of its part
	Parked          = owned("W", aliasOrNodeAt(8)) // serial number, and the alias or else the node id that it is for

	Receiving         = shared("Rr")
	Offers            = local("Ro") // op.OfferID
	RequestedInvoices = local("Ri")
)

// Idempotency.
var (
	Bindings        = owned("hb", hashOfRest)             // idempotency key, as op.OwnedKey names it
	SharedBindings  = owned("k", hashOfRest)              // an idempotency key from before format 9, which all tokens share
	TwinBindings    = shared("k\x01")                     // SHA-512 of an idempotency key, in hex
	KeyClaims       = owned("ha", hashAfter(sha256.Size)) // the digest of a request, idempotency key
	KeysendTags     = owned("hy", hashOfRest)             // ln.KeysendTag
	Refusals        = shared("Rf")                        // 'b', 'i' or 'k', idempotency key
	PaymentRefusals = owned("Rfp", hashAt(0))             // hash
)

// The chain, and recovery from lost state.
var (
	BlockCursor      = shared("B")
	RecoveryEpoch    = shared("Re")
	RecoveryProcess  = shared("Rp")
	RecoveryHistory  = shared("Rh")
	RecoverySearch   = shared("N")
	StrayCommitments = shared("U")             // txid
	ShownPreimages   = shared("Rv")            // height, "!" for a claim of our own, hash
	DoubtedParts     = owned("Ru", aliasAt(0)) // the order's id, origin
	ShelvedPayouts   = owned("Rq", aliasAt(0)) // alias, the HTLC's id
	LostForwards     = shared("hl")            // hash, a number among those of that hash. The hash's owner has the deciding copy
	StaleTimeouts    = shared("hu")            // txid, index
	LastCopy         = shared("hc")
	LatePushes       = owned("hw", aliasAt(0)) // the payer's alias, the id of the incoming HTLC
	Collections      = shared("hg")            // alias, the id of the incoming HTLC
	Policies         = shared("hf")
	Orphans          = shared("ho")
	Review           = shared("hr")
	LastOverride     = shared("hv")
	NamedTower       = local("Rx")
)

// Events, and the listings of the API. A listing's prefix is "Et" and its op.Table. Times are in nanoseconds.
var (
	Events          = local("Ee") // number
	FirstEvent      = local("Eo")
	NextEvent       = local("En")
	EventOrigin     = local("Ea")
	LatestDate      = local("Ed")
	RunningForwards = local("Ef")
	GroupClearing   = local("Eg")
	SlotClearing    = owned("Ec", slotFirst) // slot
	LatestForwards  = local("L")
	ForwardsEpoch   = local("Eh")
	PaymentRows     = owned("Etp", hashAt(8))  // inverted time, hash, idempotency key
	InvoiceRows     = owned("Eti", hashAt(8))  // inverted time, hash
	SpliceRows      = owned("Ets", aliasAt(8)) // time, alias, idempotency key
	ResizeRows      = owned("Etr", aliasAt(8)) // time, alias, txid
	OpeningRows     = owned("Etb", aliasAt(0)) // alias
	ClosedRows      = owned("Etc", aliasAt(0)) // alias
	LedgerRows      = owned("Etg", aliasAt(8)) // time, alias, hash, a suffix that keeps like rows apart
	ForwardRows     = local("Etf")             // hour
	PrunedRows      = local("Etu")             // day
	WalletRows      = local("Etw")             // height, index in the block
	PaymentNotes    = owned("Ep", hashAt(0))   // hash, idempotency key
	ReceiptIndex    = owned("Er", hashAt(8))   // the inverted time at which an invoice was paid, hash
	ReceiptProgress = local("Ex")
	AmendedIndex    = owned("Ey", hashAt(0)) // hash, table
)

// The control group, which is never divided.
var (
	Openings          = local("Oo") // id
	OpeningKeys       = local("Ok") // idempotency key
	PublishedFundings = local("Op") // txid
	SaleResults       = local("Os")
	UnpaidChannels    = local("Ou") // alias
	StrangerPool      = local("Ol")
	PayeePool         = local("Ow")
	CloseFeePool      = local("Oc")
	NamedFeePool      = local("Oy")
	FinalFormat       = local("Ov")

	Tokens      = local("Kt") // name
	Charges     = local("Kc") // a hash of the token's name and the request
	ChargeTimes = local("Kd") // time, that hash
	Outflows    = local("Ko") // that hash
	Overrulings = local("Kr")
	HistoryID   = local("Kh")
	AuditLog    = local("Ka") // inverted time, the call's id
	Webhooks    = local("Kw") // name

	Coordinator         = local("sh")
	Settlements         = local("so") // id
	SettlementMembers   = local("sm") // id, alias
	SettlementDrafts    = local("st") // id, txid
	FinishedSettlements = local("sf") // id
	SettlementKeys      = local("sk") // idempotency key
	SuspectMembers      = local("sx") // alias

	Wallet       = local("ws")
	Coins        = local("wc") // outpoint
	CoinParents  = local("wt") // txid
	PublishedTxs = local("wp") // txid
	MinedTxs     = local("wm") // height, index in the block
	Withdrawals  = local("ww") // idempotency key
	LostOutputs  = local("wl") // outpoint
	Pushes       = local("wu") // height, node id, amount
	SpliceOuts   = local("wo") // alias, idempotency key
	Refunds      = local("sr") // the key of its first coin
)

// Vault begins the keys of a phone's dealings with its vault. They are one device's own, and never go there.
const Vault = "\xffvault/"

// A phone's dealings with its vault.
var (
	VaultProgress   = local(Vault + "p")
	VaultJournal    = local(Vault + "j") // the record's number
	VaultBroadcasts = local(Vault + "t") // txid
	VaultUnreported = local(Vault + "u") // payment hash
)

// Each group's own machinery.
var (
	MailCounters  = local("mc") // the other group
	MailOverrides = local("me") // the other group
	MailLetters   = local("ml") // the other group and the number of the first letter, or 0xffff and a serial number
	HeldLetters   = local("Mh") // serial number
	RelayMarks    = local("Mr") // the group that relays, the group that sent to it

	Placement = local("Ms")
	MovePlan  = local("Mp")
	SetAside  = local("Mx") // the key of a shared row
	KeptRows  = local("Mk") // the number of a copy, the key of a row

	Version   = local("\xffversion")
	Machines  = local("\xffmachines")
	RaftForks = local("\xfffork") // era
)
