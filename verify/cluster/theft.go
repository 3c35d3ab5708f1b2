// What the thief of a keeper's disk can find.

package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
)

// ErrNothingToFind means that the folder showed nothing, but its control failed too.
var ErrNothingToFind = errors.New("not found even with the disk key")

// CheckEncrypted searches every byte and name in a keeper's folder for the marks, and for any key that
// opens one of its values. As a control, the same search must find them all once it is given the disk key.
func CheckEncrypted(folder string, marks ...string) error {
	var stolen, decrypted []byte
	_ = filepath.WalkDir(folder+"/", func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a folder has none
		stolen, decrypted = append(append(stolen, path[len(folder):]...), content...), append(decrypted, ReadDecrypted(path)...)
		return nil
	})
	for _, mark := range marks {
		if bytes.Contains(stolen, []byte(mark)) {
			return fmt.Errorf("%q can be read in %s", mark, folder)
		}
	}
	if holdsAValuesKey(stolen) {
		return fmt.Errorf("a value's key can be read in %s", folder)
	} else if !holdsAValuesKey(decrypted) {
		return fmt.Errorf("a value's key in %s: %w", folder, ErrNothingToFind)
	}
	for _, mark := range marks {
		if !bytes.Contains(decrypted, []byte(mark)) {
			return fmt.Errorf("%q in %s: %w", mark, folder, ErrNothingToFind)
		}
	}
	return nil
}

// A sealed value has its last stripe's number, the threshold, its length and its key's checksum after the magic.
func holdsAValuesKey(content []byte) bool {
	const prefixBytes, keyBytes = 10, 32
	values := map[uint32][]byte{}
	for _, value := range bytes.Split(content, []byte("sealed"))[1:] {
		if len(value) > prefixBytes+keyBytes {
			values[binary.LittleEndian.Uint32(value[6:])] = value
		}
	}
	for at := range max(0, len(content)-keyBytes) {
		key := content[at : at+keyBytes]
		value := values[crc32.ChecksumIEEE(key)]
		if value == nil {
			continue
		}
		stripes, first, body := value[0], byte(1), value[prefixBytes:]
		if stripes == 0 { // with shamir
			stripes, first, body = 1, 0, body[keyBytes:]
		}
		size := (sizeClass(binary.LittleEndian.Uint32(value[2:]))+int(stripes)-1)/int(stripes) + tagBytes
		nonce := [12]byte{stripes, value[1], first}
		if _, err := gcm(key).Open(nil, nonce[:], body[:min(size, len(body))], nil); err == nil {
			return true
		}
	}
	return false
}

func sizeClass(length uint32) int {
	exponent := bits.Len32(max(length, 2)) - 1
	step := 1 << (exponent - bits.Len(uint(exponent)))
	return (int(max(length, 1)) + step - 1) / step * step
}
