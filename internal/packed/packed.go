// Package packed encodes and decodes sequences of varints and byte strings without reflection.
// Decoding well-formed input does not allocate: byte strings alias the input.
package packed

import "encoding/binary"

// AppendField appends data with a varint length.
func AppendField(destination, data []byte) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(data))), data...)
}

// Decoder consumes Data. After the first malformed value, Data is empty, IsMalformed is set and
// every read returns zeros, so a caller checks once, after its last read.
type Decoder struct {
	Data        []byte
	IsMalformed bool
}

func (d *Decoder) markMalformed() { d.Data, d.IsMalformed = nil, true }

// ReadVarint reverses binary.AppendUvarint.
func (d *Decoder) ReadVarint() uint64 {
	value, size := binary.Uvarint(d.Data)
	if size <= 0 {
		d.markMalformed()
		return 0
	}
	d.Data = d.Data[size:]
	return value
}

// ReadBytes returns exactly size bytes. It allocates them for malformed input, so size must not
// come from the input.
func (d *Decoder) ReadBytes(size int) []byte {
	if len(d.Data) < size {
		d.markMalformed()
		return make([]byte, size)
	}
	value := d.Data[:size:size]
	d.Data = d.Data[size:]
	return value
}

// ReadField reverses AppendField. An empty field is nil.
func (d *Decoder) ReadField() []byte {
	size := d.ReadVarint()
	if size > uint64(len(d.Data)) {
		d.markMalformed()
		return nil
	}
	if size == 0 {
		return nil
	}
	return d.ReadBytes(int(size))
}
