package rules

import "time"

// maxPublicationGap allows for the detection of a broken link, and the rounds of up to 4 s that it affects. The documents promise no figure.
const maxPublicationGap = 20 * time.Second

// checkProgress bounds the time between each study's versions during a lasting partial fault.
func (c *checker) checkProgress() {
	const rule = "progress/publishes-during-fault"
	c.expectCondition(rule, true, "")
	for _, fault := range c.Faults {
		if !fault.RequiresVersions {
			continue
		}
		publicationTimes := make(map[uint32][]time.Duration)
		for _, record := range c.Log {
			recordTime := time.UnixMilli(record.GetTimeMs()).Sub(c.Start)
			if publish := record.GetCommand().GetPublish(); publish != nil && fault.Begin < recordTime && recordTime < fault.End {
				publicationTimes[publish.GetStudyId()] = append(publicationTimes[publish.GetStudyId()], recordTime)
			}
		}
		key := "max-publication-gap-ms/" + fault.Name
		for _, study := range c.Studies {
			if int64(study.GetConfig().GetDurationMs()) < fault.LeaderRoundTrip.Milliseconds() {
				continue
			}
			previousTime := fault.Begin
			for _, publicationTime := range append(publicationTimes[study.GetId()], fault.End) {
				gap := publicationTime - previousTime
				c.expectCondition(rule, gap <= maxPublicationGap, "study %d published nothing for %v during %+v", study.GetId(), gap, fault)
				previousTime, c.report.Counts[key] = publicationTime, max(c.report.Counts[key], int(gap.Milliseconds()))
			}
		}
	}
}
