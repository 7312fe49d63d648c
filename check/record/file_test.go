package record

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// Whatever Read accepts can be written, and then reads back the same.
func FuzzRead(f *testing.F) {
	const first = `{"Version":1,"Nodes":{"hub":"02"},"Tips":[{"At":1,"Height":7}]}` + "\n"
	for _, seed := range []string{
		first + `{"Node":"hub","Method":"Keysend","Result":"ok","Sent":{},"Got":{}}`,
		first + `{"Start":1.5,"Method":"Keysend","Result":"no_answer","Sent":{}}`,
		first + `{"Method":"Unknown","Sent":{}}`,
		first + "null",
		`{"Version":1}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := Read(bytes.NewReader(data))
		if err != nil {
			require.Regexp(t, `^line \d+: `, err.Error())
			return
		}
		require.NotEmpty(t, r.Tips)
		var once, twice bytes.Buffer
		require.NoError(t, r.Write(&once))
		again, err := Read(bytes.NewReader(once.Bytes()))
		require.NoError(t, err)
		require.Len(t, again.Calls, len(r.Calls))
		require.NoError(t, again.Write(&twice))
		require.Equal(t, once.String(), twice.String())
	})
}
