package systemstate

import "github.com/rangestore/rangestore/internal/pb"

// maxGrowthSampleCount spans one week, which is the period of most backup schedules.
const maxGrowthSampleCount = 8

func (t *transaction) addGrowthSample(sample *pb.GrowthSample) {
	samples := t.state.GrowthSamples
	if len(samples) > 0 && sample.GetUptimeUs() <= samples[len(samples)-1].UptimeUs {
		return
	}
	t.state.GrowthSamples = append(t.state.GrowthSamples[max(0, len(samples)+1-maxGrowthSampleCount):], sample)
	t.putState()
}
