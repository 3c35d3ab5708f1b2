// Keys, and values that prove themselves, in the format of crates/tools/bench/src/record.rs.

package main

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

const recordsPerPatient = 10

// A key is ordered by its patient's position, which is the patient's number scrambled.
type key struct {
	position uint64
	record   int
}

func keyOf(patient uint64, record int) key { return key{scramble(patient), record} }

func (k key) next(steps int) key { return key{k.position, k.record + steps} }

func (k key) before(other key) bool {
	return k.position < other.position || k.position == other.position && k.record < other.record
}

func (k key) String() string { return folder(k.position) + strconv.Itoa(k.record) }

func folder(position uint64) string { return fmt.Sprintf("%s/%016x/", *prefix, position) }

func parseKey(name string) (k key, ok bool) {
	position, record, _ := strings.Cut(strings.TrimPrefix(name, *prefix+"/"), "/")
	k.position, _ = strconv.ParseUint(position, 16, 64)
	k.record, _ = strconv.Atoi(record)
	return k, k.String() == name && 0 <= k.record && k.record < recordsPerPatient
}

// appendValue adds the writer's id, and then noise that follows from it, the key and the size.
func (k key) appendValue(value []byte, writer uint64, size int) []byte {
	end := len(value) + size
	value = binary.LittleEndian.AppendUint64(value, writer)
	for counter := k.seed(writer, size); len(value) < end; counter += golden {
		value = binary.LittleEndian.AppendUint64(value, scramble(counter))
	}
	return value[:end]
}

func (k key) writerOf(value []byte) (writer uint64, intact bool) {
	if len(value) < 16 {
		return 0, false
	}
	writer = binary.LittleEndian.Uint64(value)
	counter := k.seed(writer, len(value))
	for value = value[8:]; len(value) >= 8; value, counter = value[8:], counter+golden {
		if binary.LittleEndian.Uint64(value) != scramble(counter) {
			return writer, false
		}
	}
	return writer, string(binary.LittleEndian.AppendUint64(nil, scramble(counter))[:len(value)]) == string(value)
}

func (k key) seed(writer uint64, size int) uint64 {
	return scramble(scramble(scramble(k.position^uint64(k.record))^writer)^uint64(size)) + golden
}

// golden and scramble are SplitMix64's step and output function.
const golden = 0x9e3779b97f4a7c15

func scramble(word uint64) uint64 {
	word = (word ^ word>>30) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>27) * 0x94d049bb133111eb
	return word ^ word>>31
}
