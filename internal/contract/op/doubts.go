package op

// Doubts is a set of reasons why a node that has lost records may own more than its balance shows.
type Doubts uint8

// The reasons.
const (
	DoubtUnread Doubts = 1 << iota
	DoubtPeers
	DoubtBackup
	DoubtOpen
	DoubtHTLCs
	DoubtOutput
	DoubtUndone
	DoubtStale
)

var doubtTexts = [...]string{
	"the search has not read the whole chain yet",
	"a channel that is still open, or that this node force-closed, is found only once its peer has connected",
	"a peer has not given back a backup, without which a channel with it that this node force-closed cannot be found",
	"a peer has been asked to close a lost channel, and its commitment has not confirmed",
	"a recovered channel had payments in flight, which the seed cannot claim",
	"a recovered channel's close has an output that may be a payment in flight, until its peer says otherwise or spends it",
	"a reorg has undone a payment to the wallet, which may be the close of a lost channel",
	"a channel's balance is that of a stale backup until its close has confirmed; see `spliced recover --status`",
}

// Texts gives each reason in words.
func (d Doubts) Texts() (texts []string) {
	for i, text := range doubtTexts {
		if d&(1<<i) != 0 {
			texts = append(texts, text)
		}
	}
	return texts
}
