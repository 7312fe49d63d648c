package mesh

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// numbered has its lane and a number in front.
func numbered(lane Lane, n uint32, size int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(lane)}, n), make([]byte, size)...)
}

func messagesIn(t *testing.T, buffers [][]byte) (messages [][]byte) {
	in := bufio.NewReader(bytes.NewReader(slices.Concat(buffers...)))
	for {
		if _, err := in.Peek(1); err != nil {
			return messages
		}
		_, message, err := readFrame(in, func(route) {})
		require.NoError(t, err)
		messages = append(messages, bytes.Clone(message))
	}
}

func TestLanesKeepTheirOrderAndPromptMessagesLeaveAtOnce(t *testing.T) {
	var (
		q            lanes
		buffers      [][]byte
		queued, sent [laneCount]uint32
	)
	random := rand.New(rand.NewPCG(1, 2))
	for round := 0; round < 300 || !q.empty(); round++ {
		for n := random.IntN(12); round < 300 && n > 0; n-- {
			lane := Lane(random.IntN(int(laneCount)))
			q.add(lane, route{}, numbered(lane, queued[lane], random.IntN(4*batchBytes)>>random.IntN(10)))
			queued[lane]++
		}
		buffers = q.take(buffers)
		for _, message := range messagesIn(t, buffers) {
			require.Equal(t, sent[message[0]], binary.BigEndian.Uint32(message[1:]))
			sent[message[0]]++
		}
		require.Equal(t, queued[Prompt], sent[Prompt])
	}
	require.Equal(t, queued, sent)
}

func TestBulkGetsAFifthOfAFullLink(t *testing.T) {
	var q lanes
	for range 100 {
		q.add(Bulk, route{}, numbered(Bulk, 0, batchBytes))
	}
	require.Zero(t, q.oldest(), "bulk is no backlog")
	for range 1000 {
		q.add(Ordinary, route{}, numbered(Ordinary, 0, batchBytes))
	}
	var sent [laneCount]int
	for range 100 {
		messages := messagesIn(t, q.take(nil))
		require.LessOrEqual(t, len(messages), 2, "a write is short, since the next prompt message waits for it")
		for _, message := range messages {
			sent[message[0]]++
		}
	}
	require.Equal(t, [laneCount]int{Ordinary: 100, Bulk: 25}, sent)
}

func TestSmallBatchesShareOneWrite(t *testing.T) {
	var q lanes
	q.add(Ordinary, route{}, []byte("record"))
	q.add(Prompt, route{}, []byte("acknowledgement"))
	buffers := q.take(nil)
	require.Len(t, buffers, 1)
	require.Len(t, messagesIn(t, buffers), 2)
}
