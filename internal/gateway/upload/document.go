package upload

import (
	"context"
	"io"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/spool"
)

// ReceiveDocument reads at most maxSize bytes as it reads a chunk of an upload: in the request's share, and through the spool
// if the client is slow. It returns the result of use, whose argument is valid only during that call.
func (writer *Writer) ReceiveDocument(
	ctx context.Context, reader io.Reader, maxSize int, use func([]byte) error,
) error {
	// A document concludes work that has begun, so it precedes the bucket's new uploads.
	request := memorybudget.Request{Size: maxSize, IsContinuation: true}
	memory, err := writer.Budget.Writes.SelectPool(maxSize).ReserveMemory(ctx, request)
	if err != nil {
		return err
	}
	receiver := &chunkReceiver{writer: writer, owner: admission.GetOwner(ctx), request: request}
	block := buffer.GetBuffer(spool.BlockSize)
	defer block.Release()
	defer receiver.discardChunk()
	receiver.startInMemory(memory)
	for size, hasEnded := 0, false; size < maxSize && !hasEnded; {
		var count int
		if count, hasEnded, err = fillBuffer(reader, block.Bytes[:min(spool.BlockSize, maxSize-size)]); err != nil {
			return err
		}
		if _, err := receiver.appendBytes(ctx, block.Bytes[:count]); err != nil {
			return err
		}
		size += count
	}
	data, err := receiver.takeChunk(ctx)
	if err != nil {
		return err
	}
	defer data.ReleaseBuffer()
	return use(data.Bytes)
}
