package mail

import (
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// fewLinks is as many as are worth loading the whole list for, since a Step uses only one or two.
const fewLinks = 64

// Prefetch starts to load what every Step uses.
func (b *Box) Prefetch() {
	prefetch.Value(b)
	if len(b.links) <= fewLinks {
		prefetch.Slice(b.links)
	}
	prefetch.Slice(b.busy)
}

// PrefetchLink starts to load a message's packet and its link.
func (b *Box) PrefetchLink(m *group.Message) {
	prefetch.Behind(m.Body)
	prefetch.Value(b.link(m.From))
}

// PrefetchLetters starts to load what the packet points to.
func PrefetchLetters(m *group.Message) {
	for _, letter := range Letters(m) {
		prefetch.Slice(letter)
	}
}
