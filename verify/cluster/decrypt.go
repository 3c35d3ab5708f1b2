// Reading a keeper's files as one who has its disk key. It shares no code with the keeper.

package cluster

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A block is a key's id, a salt, a nonce and a length, and then the ciphertext and its authenticator.
const (
	idBytes     = 4
	nonceAt     = idBytes + 16
	lengthAt    = nonceAt + 12
	headerBytes = lengthAt + 4
	tagBytes    = 16
)

// DiskKey is the file that a keeper makes for its disk key.
func (n *Node) DiskKey() string { return filepath.Join(n.dir, "disk-keys", n.Name+".key") }

// ReadDecrypted returns a file's bytes, and then every intact block in it that its keeper could
// decrypt, whether the keeper still uses that or not. A file that has gone is empty.
func ReadDecrypted(path string) []byte {
	content, _ := os.ReadFile(path)
	return append(content, Decrypt(content, path)...)
}

// Decrypt returns those blocks of a part of the file.
func Decrypt(part []byte, path string) []byte { return decryptAll(part, keyringOf(path)) }

func keyringOf(path string) (keys [][]byte) {
	for folder := filepath.Dir(path); folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if filepath.Base(filepath.Dir(folder)) != "data" {
			continue
		}
		var diskKeys [][]byte
		for _, file := range []string{"disk-keys/" + filepath.Base(folder) + ".key", "pki/salvage.key"} {
			text, _ := os.ReadFile(filepath.Join(folder, "../..", file))
			for digits := range strings.FieldsSeq(string(text)) {
				key, _ := hex.DecodeString(digits)
				diskKeys = append(diskKeys, key)
			}
		}
		keyrings, _ := filepath.Glob(filepath.Join(folder, "*.keyring"))
		for _, keyring := range keyrings {
			content, _ := os.ReadFile(keyring)
			keys = slices.AppendSeq(keys, slices.Chunk(decryptAll(content, diskKeys), 32))
		}
	}
	return keys
}

func decryptAll(content []byte, keys [][]byte) (plain []byte) {
	for _, key := range keys {
		id := derive(key, []byte("id"))[:idBytes]
		for rest := content; ; rest = rest[1:] {
			at := bytes.Index(rest, id)
			if at < 0 || len(rest) < at+headerBytes {
				break
			}
			rest = rest[at:]
			if end := headerBytes + int(binary.LittleEndian.Uint32(rest[lengthAt:])) + tagBytes; end <= len(rest) {
				block, _ := gcm(derive(key, rest[:nonceAt])).Open(nil, rest[nonceAt:lengthAt], rest[headerBytes:end], rest[:headerBytes])
				plain = append(plain, block...)
			}
		}
	}
	return plain
}

func derive(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// gcm takes a key of 32 bytes, with which neither call fails.
func gcm(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
}
