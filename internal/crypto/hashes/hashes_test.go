package hashes

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ripemd160" //nolint:staticcheck // Bitcoin's scripts are defined with it
)

func libraryRIPEMD(digest [32]byte) [20]byte {
	h := ripemd160.New()
	h.Write(digest[:])
	return [20]byte(h.Sum(nil))
}

func agree(t *testing.T, data []byte) {
	once := sha256.Sum256(data)
	require.Equal(t, once, SHA256(data), "%d bytes", len(data))
	require.Equal(t, sha256.Sum256(once[:]), Double(data), "%d bytes", len(data))
	var portable [32]byte
	librarySum(&portable, data, true)
	require.Equal(t, Double(data), portable)
	require.Equal(t, libraryRIPEMD(once), Hash160(data), "%d bytes", len(data))
	key, cut := data[:len(data)%65], len(data)/3
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	require.Equal(t, [32]byte(mac.Sum(nil)), HMAC(key, data[:cut], nil, data[cut:]), "%d bytes", len(data))
}

func TestEveryLengthAgreesWithTheLibraries(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for n := range 1500 {
		data := make([]byte, n+7)
		_, _ = random.Read(data)
		agree(t, data[n%7:][:n])
	}
	agree(t, make([]byte, 1<<20+1))
	agree(t, nil)
}

func TestAQueueAgreesWithTheLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var q Queue
	for range 2000 {
		count := random.IntN(2 * queueLength)
		got, want := make([][32]byte, count), make([][32]byte, count)
		for i := range count {
			message, twice := make([]byte, random.IntN(400)), random.IntN(4) > 0
			_, _ = source.Read(message)
			librarySum(&want[i], message, twice)
			q.add(&got[i], append(q.Text(), message...), twice)
		}
		if random.IntN(2) == 0 {
			librarySumAll(q.text, q.jobs)
			require.Equal(t, want, got)
		}
		q.Flush()
		require.Equal(t, want, got)
	}
}

func FuzzHashes(f *testing.F) {
	f.Add([]byte("abc"))
	f.Fuzz(agree)
}

func TestALongKeyIsRefused(t *testing.T) {
	require.Panics(t, func() { HMAC(make([]byte, 65)) })
}

func BenchmarkHashes(b *testing.B) {
	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
	for _, n := range []int{32, 66, 228} {
		data := make([]byte, n)
		run(fmt.Sprint("once/", n), func() { SHA256(data) })
		run(fmt.Sprint("once/library/", n), func() { sha256.Sum256(data) })
		run(fmt.Sprint("twice/", n), func() { Double(data) })
		run(fmt.Sprint("twice/library/", n), func() { sum := sha256.Sum256(data); sha256.Sum256(sum[:]) })
	}
	var key [32]byte
	run("ripemd", func() { RIPEMD160(key) })
	run("hmac", func() { HMAC(key[:], key[:]) })
	run("hmac/library", func() { mac := hmac.New(sha256.New, key[:]); mac.Write(key[:]); mac.Sum(nil) })
}
