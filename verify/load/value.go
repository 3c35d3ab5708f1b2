// The keys and values that the load writes. A value's bytes follow from its number, so every byte
// of every answer can be checked without keeping what was sent.

package load

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"blindlog/verify/history"
)

// Every key and every value starts with one of these, so that a leak can be searched for.
const (
	KeyMark   = "confidential-patient/"
	ValueMark = "confidential-diagnosis:"
)

func prefix(folder int) string { return fmt.Sprintf("%s%08d/", KeyMark, folder) }

func keyName(folder, key int) string { return fmt.Sprint(prefix(folder), key) }

// Locate finds the folder and the key that a name stands for. A folder's prefix gives history.AllKeys.
func Locate(name string) (folder, key int, isOurs bool) {
	key = history.AllKeys
	found, _ := fmt.Sscanf(name, KeyMark+"%d/%d", &folder, &key)
	return folder, key, found > 0
}

// content is incompressible, and mostly 8 KB long.
func content(value history.Value) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(value))
	stream := rand.NewChaCha8(seed)
	random := rand.New(stream)
	head := append([]byte(ValueMark), seed[:8]...)
	size := 8192 - len(head)
	switch permille := random.IntN(1000); {
	case permille < 3:
		size = random.IntN(512 << 10)
	case permille < 300:
		size = random.IntN(1 << random.IntN(15))
	}
	body := make([]byte, size)
	_, _ = stream.Read(body) // never fails
	return append(head, body...)
}

// identify says which value these bytes are, and whether they are exactly that value's.
func identify(data []byte) (value history.Value, intact bool) {
	if len(data) < len(ValueMark)+8 {
		return 0, false
	}
	value = history.Value(binary.BigEndian.Uint64(data[len(ValueMark):]))
	return value, bytes.Equal(data, content(value))
}
