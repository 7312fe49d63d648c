// Package poison spoils memory that is about to be reused, in a build with the tag "poison". Whatever still
// refers to that memory then fails at once, where it would otherwise read plausible data now and then.
package poison

// Fill is what a spoiled byte holds.
const Fill = 0xDB

// Bytes spoils b, up to its capacity.
func Bytes(b []byte) {
	if Enabled {
		b = b[:cap(b)]
		for i := range b {
			b[i] = Fill
		}
	}
}
