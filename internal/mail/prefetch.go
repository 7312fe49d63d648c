package mail

import (
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/prefetch"
)

// Prefetch starts to load what every Step uses.
func (b *Box) Prefetch() {
	prefetch.Value(b)
	prefetch.Slice(b.links)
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
