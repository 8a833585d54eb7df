package server

import (
	"context"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// recentHourCount is the number of whole hours that bucketRow.Recent covers, besides the current one.
	recentHourCount = 24
	historyPageSize = 256
)

// bucketRow is one row of the console's list of buckets.
type bucketRow struct {
	admin.BucketUsage
	// Recent is nil while the cluster keeps no history.
	Recent *pb.BucketHour `json:"recent"`
}

// bucketHistory has one entry for each hour up to the current one, oldest first.
type bucketHistory struct {
	Name  string           `json:"name"`
	Hours []*pb.BucketHour `json:"hours"`
}

// historyReader reads the histories that the system range keeps.
type historyReader struct {
	metadata admin.Reader
	member   Member
}

// getWall returns the cluster time in microseconds.
func (r historyReader) getWall() (wall int64, hasHistory bool) {
	wall, isKnown := r.member.GetWall()
	return wall, isKnown && r.member.GetClusterVersion() >= clusterversion.Version5
}

func (r historyReader) readPage(ctx context.Context, firstName string, limit uint32) ([]*pb.BucketHistory, error) {
	result, err := r.metadata.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_ListBucketHistories{
		ListBucketHistories: &pb.ListBucketHistories{FirstName: firstName, Limit: limit}}})
	return result.GetBucketHistories(), err
}

func (r historyReader) listBucketRows(ctx context.Context) ([]bucketRow, error) {
	wall, hasHistory := r.getWall()
	sums := map[string]*pb.BucketHour{}
	for firstName := ""; hasHistory; {
		page, err := r.readPage(ctx, firstName, historyPageSize)
		if err != nil {
			return nil, err
		} else if len(page) == 0 {
			break
		}
		for _, history := range page {
			sums[history.Name], firstName = sumHours(listHours(history, wall, recentHourCount+1)), history.Name+"\x00"
		}
	}
	usages, err := admin.SampleBucketUsage(ctx, r.metadata)
	rows := make([]bucketRow, len(usages))
	for index, usage := range usages {
		if rows[index] = (bucketRow{usage, sums[usage.Name]}); hasHistory && sums[usage.Name] == nil {
			rows[index].Recent = &pb.BucketHour{}
		}
	}
	return rows, err
}

func (r historyReader) getHistory(ctx context.Context, name string) (bucketHistory, error) {
	wall, hasHistory := r.getWall()
	if !hasHistory {
		return bucketHistory{}, object.NewError(object.NotImplemented, "the cluster keeps no history before `rangestore upgrade finalize`")
	}
	history := &pb.BucketHistory{}
	page, err := r.readPage(ctx, name, 1)
	if len(page) == 1 && page[0].Name == name {
		history = page[0]
	}
	return bucketHistory{name, listHours(history, wall, object.HistoryHourCount)}, err
}

// listHours returns hourCount consecutive hours, of which the last contains wall.
func listHours(history *pb.BucketHistory, wall int64, hourCount uint32) []*pb.BucketHour {
	hours, firstHour := make([]*pb.BucketHour, hourCount), object.GetHour(wall)+1-hourCount
	for _, hour := range history.Hours {
		if index := hour.Hour - firstHour; index < hourCount {
			hours[index] = hour
		}
	}
	for index := range hours {
		if hours[index] == nil {
			hours[index] = &pb.BucketHour{Hour: firstHour + uint32(index)}
		}
	}
	return hours
}

func sumHours(hours []*pb.BucketHour) *pb.BucketHour {
	sum := &pb.BucketHour{}
	for _, hour := range hours {
		object.AddHour(sum, hour)
	}
	return sum
}
