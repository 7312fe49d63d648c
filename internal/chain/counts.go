package chain

import (
	"bytes"
	"io"

	"github.com/btcsuite/btcd/wire/v2"
)

// CountsFit reports whether raw is long enough for every list that it announces. Package wire allocates
// a list before it reads it, so 54 bytes from a peer could otherwise cost us 96 MB.
func CountsFit(raw []byte) bool {
	r, fits := bytes.NewReader(raw), true
	skip := func(n int) { _, _ = r.Seek(int64(n), io.SeekCurrent) } // the next count fails if that is past the end
	count := func() int {
		n, err := wire.ReadVarInt(r, 0)
		fits = fits && err == nil && n <= uint64(r.Len())
		if !fits {
			return 0
		}
		return int(n)
	}
	const version, outPoint, sequence, amount = 4, 36, 4, 8
	skip(version)
	inputs := count()
	segwit := inputs == 0
	if segwit {
		skip(1)
		inputs = count()
	}
	for range inputs {
		skip(outPoint)
		skip(count() + sequence)
	}
	for range count() {
		skip(amount)
		skip(count())
	}
	for i := 0; segwit && i < inputs; i++ {
		for range count() {
			skip(count())
		}
	}
	return fits
}
