package lnwire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

var (
	errShort        = errors.New("too short")
	errNotCanonical = errors.New("number is not in its shortest form")
)

// Coder moves fields to or from bytes, so that one function describes a layout in both
// directions. Writing never modifies a field. After the first failed read the rest do nothing,
// and Finish reports it.
type Coder struct {
	// held is the memory of the lists that have been read.
	held    int
	buf     []byte // what is left to read, or what has been written
	reading bool
	copying bool // the fields that are read must not alias buf
	err     error
	records recordState
	funding *chainhash.Hash // if set, the place for the FundingTxID of the CommitmentSigned that is being read
}

// NewReader returns a Coder that fills fields from data. Byte slices that it fills alias data.
func NewReader(data []byte) *Coder { return &Coder{buf: data, reading: true} }

// NewWriter returns a Coder that appends fields to dst.
func NewWriter(dst []byte) *Coder { return &Coder{buf: dst} }

// Reading tells the direction.
func (c *Coder) Reading() bool { return c.reading }

// Bytes returns what has been written, or what is still unread.
func (c *Coder) Bytes() []byte { return c.buf }

// Err returns the first failure.
func (c *Coder) Err() error { return c.err }

// Fail stops a read. Only the first failure is kept.
func (c *Coder) Fail(err error) {
	if c.reading && c.err == nil {
		c.err, c.buf = err, nil
	}
}

// take consumes n bytes, or fails and returns nil.
func (c *Coder) take(n uint64) []byte {
	if n > uint64(len(c.buf)) {
		c.Fail(errShort)
		return nil
	}
	if n == 0 {
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

func (c *Coder) kept(data []byte) []byte {
	if c.copying {
		return bytes.Clone(data)
	}
	return data
}

// Fixed codes a field of fixed size, such as a hash or a key.
func (c *Coder) Fixed(field []byte) {
	if c.reading {
		copy(field, c.take(uint64(len(field))))
	} else {
		c.buf = append(c.buf, field...)
	}
}

// Sized codes a slice whose length both sides know.
func (c *Coder) Sized(v *[]byte, n int) {
	if c.reading {
		*v = c.kept(c.take(uint64(n)))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Rest codes everything up to the end of the record or input.
func (c *Coder) Rest(v *[]byte) { c.Sized(v, len(c.buf)) }

// Var codes bytes after their 16-bit length.
func (c *Coder) Var(v *[]byte) {
	n := uint16(len(*v))
	c.U16(&n)
	c.Sized(v, int(n))
}

// Text codes a string after its 16-bit length. The text is the peer's: quote it before showing it.
func (c *Coder) Text(v *string) {
	b := []byte(*v)
	c.Var(&b)
	if c.reading {
		*v = string(b)
	}
}

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64
}

// number codes the low size bytes of v, big-endian.
func number[T integer](c *Coder, v *T, size int) {
	if !c.reading {
		end := len(c.buf) + size
		c.buf = slices.Grow(c.buf, size)[:end]
		for i := range size {
			c.buf[end-1-i] = byte(uint64(*v) >> (8 * i))
		}
		return
	}
	var n uint64
	for _, b := range c.take(uint64(size)) {
		n = n<<8 | uint64(b)
	}
	*v = T(n)
}

// U8 codes a byte.
func (c *Coder) U8(v *uint8) { number(c, v, 1) }

// U16 codes a big-endian number.
func (c *Coder) U16(v *uint16) { number(c, v, 2) }

// U32 codes a big-endian number.
func (c *Coder) U32(v *uint32) { number(c, v, 4) }

// U64 codes a big-endian number.
func (c *Coder) U64(v *uint64) { number(c, v, 8) }

// ShortID codes a short channel id.
func (c *Coder) ShortID(v *ln.ShortID) { number(c, v, 8) }

// FeeRate codes a rate in 32 bits.
func (c *Coder) FeeRate(v *ln.FeeRate) { number(c, v, 4) }

// Bool codes a byte that is 0 or 1.
func (c *Coder) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	c.U8(&b)
	if c.reading {
		*v = b == 1
	}
	if b > 1 {
		c.Fail(fmt.Errorf("flag is %d, not 0 or 1", b))
	}
}

func within[T ~int64](c *Coder, name string, v, low, high T) {
	if v < low || v > high {
		c.Fail(fmt.Errorf("%s is beyond all the money there is", name))
	}
}

// Sat codes an unsigned amount, and refuses one above ln.MaxMoney by its name.
func (c *Coder) Sat(name string, v *ln.Sat) {
	number(c, v, 8)
	within(c, name, *v, 0, ln.MaxMoney)
}

// SignedSat is Sat for an amount that may be negative.
func (c *Coder) SignedSat(name string, v *ln.Sat) {
	number(c, v, 8)
	within(c, name, *v, -ln.MaxMoney, ln.MaxMoney)
}

// Msat is Sat for millisatoshis.
func (c *Coder) Msat(name string, v *ln.Msat) {
	number(c, v, 8)
	within(c, name, *v, 0, ln.MaxMoney.Msat())
}

// truncated codes a number without its leading zeros. It ends its record.
func truncated[T integer](c *Coder, v *T, most int) {
	size := 0
	if c.reading {
		size = len(c.buf)
		if size > most {
			c.Fail(fmt.Errorf("number is longer than %d bytes", most))
			return
		}
		if size > 0 && c.buf[0] == 0 {
			c.Fail(errNotCanonical)
			return
		}
	} else {
		for rest := uint64(*v); rest != 0; rest >>= 8 {
			size++
		}
	}
	number(c, v, size)
}

// TU32 codes a truncated number, which must be the last field of its record.
func (c *Coder) TU32(v *uint32) { truncated(c, v, 4) }

// TU64 codes a truncated number, which must be the last field of its record.
func (c *Coder) TU64(v *uint64) { truncated(c, v, 8) }

// TMsat is Msat in truncated form.
func (c *Coder) TMsat(name string, v *ln.Msat) {
	truncated(c, v, 8)
	within(c, name, *v, 0, ln.MaxMoney.Msat())
}

// List codes a 16-bit count and then each element. An element takes at least least bytes, which
// keeps a short message from causing a large allocation.
func List[T any](c *Coder, list *[]T, least int, each func(*Coder, *T)) {
	n := uint16(len(*list))
	c.U16(&n)
	if c.reading && n > 0 {
		if int(n)*least > len(c.buf) {
			c.Fail(errShort)
			return
		}
		if hold[T](c, int(n)); c.err != nil {
			return
		}
		*list = make([]T, n)
	}
	for i := range *list {
		each(c, &(*list)[i])
	}
}

// AppendBigSize appends BOLT 1's variable-length number.
func AppendBigSize(dst []byte, v uint64) []byte {
	switch {
	case v < 0xfd:
		return append(dst, byte(v))
	case v <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(dst, 0xfd), uint16(v))
	case v <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(dst, 0xfe), uint32(v))
	}
	return binary.BigEndian.AppendUint64(append(dst, 0xff), v)
}

// ReadBigSize returns the number that data starts with, and how many bytes it takes.
func ReadBigSize(data []byte) (v uint64, size int, err error) {
	if len(data) == 0 {
		return 0, 0, errShort
	}
	var least uint64
	switch data[0] {
	case 0xfd:
		size, least = 3, 0xfd
	case 0xfe:
		size, least = 5, math.MaxUint16+1
	case 0xff:
		size, least = 9, math.MaxUint32+1
	default:
		return uint64(data[0]), 1, nil
	}
	if len(data) < size {
		return 0, 0, errShort
	}
	for _, b := range data[1:size] {
		v = v<<8 | uint64(b)
	}
	if v < least {
		return 0, 0, errNotCanonical
	}
	return v, size, nil
}

// BigSize codes BOLT 1's variable-length number.
func (c *Coder) BigSize(v *uint64) {
	if !c.reading {
		c.buf = AppendBigSize(c.buf, *v)
		return
	}
	value, size, err := ReadBigSize(c.buf)
	if err != nil {
		c.Fail(err)
		return
	}
	*v, c.buf = value, c.buf[size:]
}

// maxHeld is the memory that a message's lists may take. Those of the longest honest one take about 220 KiB.
const maxHeld = 384 << 10

// hold counts n elements of a list before they are made, since each may take far more memory than it took bytes.
func hold[T any](c *Coder, n int) {
	if c.held += n * int(reflect.TypeFor[T]().Size()); c.held > maxHeld {
		c.Fail(errors.New("its lists have too many items"))
	}
}
