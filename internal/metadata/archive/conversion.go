package archive

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// conversionTime is how long one pass begins further copies, so that it delays no audit for long.
	conversionTime = 5 * time.Second
	// maxConversionCount bounds the copies and the deletions of one pass.
	maxConversionCount = deletionBatchSize
	// maxInstanceCount is the number of instances of one name up to which a copy that is not durable is repeated.
	maxInstanceCount = 3
)

// convertBlobs empties the volumes of the codes that pb.Settings.Conversion replaces. One pass writes a blob again under its name.
// As with any superseded blob, the former instance is deleted only once two consecutive passes have listed a durable successor.
func (c *collection) convertBlobs(ctx context.Context) error {
	wasCopied := c.isCopied
	c.isCopied = map[Name]bool{}
	var settings *pb.Settings
	if c.GetSettings != nil {
		settings = c.GetSettings()
	}
	conversion := settings.GetConversion()
	if conversion == nil || !conversion.Code.EqualVT(settings.ErasureCode) {
		return nil
	}
	isOutdated := func(blob archivestore.Blob) bool {
		return object.IsArchiveConversionOrdered(conversion, blob.Address.VolumeId)
	}
	isSuccessor := func(blob archivestore.ListedBlob) bool { return isDurable(blob) && !isOutdated(blob.Blob) }
	var sources, deletable []archivestore.Blob
	err := visitGroups(ctx, c.scan, func(_ Name, members catalog) {
		for name, instances := range members {
			_, hasSuccessor := members.findBlob(name, isSuccessor)
			source, hasSource := members.findBlob(name, func(blob archivestore.ListedBlob) bool { return isReadable(blob) && isOutdated(blob.Blob) })
			// While a member of a copy is away, each pass would add another copy.
			_, hasCopy := members.findBlob(name, func(blob archivestore.ListedBlob) bool { return isReadable(blob) && !isOutdated(blob.Blob) })
			if hasSource && !hasSuccessor && (!hasCopy || len(c.scan.Failures) == 0 && len(instances) <= maxInstanceCount) && len(sources) < maxConversionCount {
				sources = append(sources, source)
			}
			for _, instance := range instances {
				if !hasSuccessor || !isOutdated(instance.Blob) || !wasCopied[name] && len(c.isCopied) >= 2*maxConversionCount {
					continue
				}
				if c.isCopied[name] = true; wasCopied[name] {
					deletable = append(deletable, instance.Blob)
				}
			}
		}
	})
	if err != nil {
		return err
	}
	if err := c.Blobs.DeleteBlobs(ctx, deletable); err != nil {
		return err
	}
	return c.copyBlobs(ctx, sources, isOutdated)
}

func (c *collection) copyBlobs(ctx context.Context, sources []archivestore.Blob, isOutdated func(archivestore.Blob) bool) error {
	for deadline := time.Now().Add(conversionTime); len(sources) > 0 && time.Now().Before(deadline); sources = sources[1:] {
		data, err := c.Blobs.ReadBlob(ctx, sources[0])
		if errors.Is(err, archivestore.ErrUnreadable) { // This pass may have deleted it.
			continue
		} else if err != nil {
			return err
		}
		written, err := c.Blobs.WriteBlob(ctx, sources[0].Name, data)
		if err != nil {
			return err
		}
		// No volume of the code is open yet, or too few nodes are live for it. Nothing would re-encode a replicated blob.
		if dataCount, _ := object.GetArchiveCode(written.Address.VolumeId); dataCount == 1 || isOutdated(written) {
			return c.Blobs.DeleteBlobs(ctx, []archivestore.Blob{written})
		}
	}
	return nil
}
