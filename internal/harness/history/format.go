package history

// A shard is the magic string, one byte of format version, and blocks. A block
// is a section byte, a big-endian uint32 size, the CRC-32 of those five bytes,
// and a Zstandard frame of that size. The first block holds the Header as JSON,
// and the last is empty, so that truncation is detected. Every other block holds
// events of one section, each a kind byte followed by the fields listed below.
const (
	magic = "fedfence-history"
	// FormatVersion is the version of the file format and of the seeded updates.
	FormatVersion    = 5
	minFormatVersion = 2

	blockPrefixSize = 9
	// maxBlockSize bounds a block before and after compression. It exceeds the largest model.
	maxBlockSize = 96 << 20
)

// Section is a class of events that can be read without decompressing the others.
// Within a section, events keep the order in which they were recorded.
type Section uint8

const (
	// RunSection holds Study, TimedPhase, Fault, ServerUsage, LinkUsage, GeneratorCounts, NoiseSeed and ClockStep.
	RunSection Section = iota
	// ControlSection holds ConsentWrite, VersionRead, Audit and RoundNotice.
	ControlSection
	// DeviceSection holds CheckIn and Upload.
	DeviceSection
	// LedgerSection holds LedgerRecord.
	LedgerSection
	// ModelSection holds ModelRead.
	ModelSection
	sectionCount

	headerSection Section = 254
	endSection    Section = 255
)

type kind uint8

const (
	studyKind kind = iota
	timedPhaseKind
	faultKind
	serverUsageKind
	generatorCountsKind
	consentWriteKind
	versionReadKind
	auditKind
	roundNoticeKind
	checkInKind
	uploadKind
	ledgerRecordKind
	modelReadKind
	noiseSeedKind
	clockStepKind
	linkUsageKind
)

var kinds = [...]struct {
	section  Section
	newEvent func() Event
}{
	studyKind:           {RunSection, func() Event { return new(Study) }},
	timedPhaseKind:      {RunSection, func() Event { return new(TimedPhase) }},
	faultKind:           {RunSection, func() Event { return new(Fault) }},
	serverUsageKind:     {RunSection, func() Event { return new(ServerUsage) }},
	generatorCountsKind: {RunSection, func() Event { return new(GeneratorCounts) }},
	consentWriteKind:    {ControlSection, func() Event { return new(ConsentWrite) }},
	versionReadKind:     {ControlSection, func() Event { return new(VersionRead) }},
	auditKind:           {ControlSection, func() Event { return new(Audit) }},
	roundNoticeKind:     {ControlSection, func() Event { return new(RoundNotice) }},
	checkInKind:         {DeviceSection, func() Event { return new(CheckIn) }},
	uploadKind:          {DeviceSection, func() Event { return new(Upload) }},
	ledgerRecordKind:    {LedgerSection, func() Event { return new(LedgerRecord) }},
	modelReadKind:       {ModelSection, func() Event { return new(ModelRead) }},
	noiseSeedKind:       {RunSection, func() Event { return new(NoiseSeed) }},
	clockStepKind:       {RunSection, func() Event { return new(ClockStep) }},
	linkUsageKind:       {RunSection, func() Event { return new(LinkUsage) }},
}

func (*Study) getKind() kind           { return studyKind }
func (*TimedPhase) getKind() kind      { return timedPhaseKind }
func (*Fault) getKind() kind           { return faultKind }
func (*ServerUsage) getKind() kind     { return serverUsageKind }
func (*GeneratorCounts) getKind() kind { return generatorCountsKind }
func (*ConsentWrite) getKind() kind    { return consentWriteKind }
func (*VersionRead) getKind() kind     { return versionReadKind }
func (*Audit) getKind() kind           { return auditKind }
func (*RoundNotice) getKind() kind     { return roundNoticeKind }
func (*CheckIn) getKind() kind         { return checkInKind }
func (*Upload) getKind() kind          { return uploadKind }
func (*LedgerRecord) getKind() kind    { return ledgerRecordKind }
func (*ModelRead) getKind() kind       { return modelReadKind }
func (*NoiseSeed) getKind() kind       { return noiseSeedKind }
func (*ClockStep) getKind() kind       { return clockStepKind }
func (*LinkUsage) getKind() kind       { return linkUsageKind }

func (c *codec) codeRequest(request *Request) {
	c.codeTime(&request.Scheduled)
	resizeSlice(c, &request.Attempts)
	for i := range request.Attempts {
		attempt := &request.Attempts[i]
		c.codeString(&attempt.Server)
		c.codeTime(&attempt.Started)
		c.codeTime(&attempt.Sent)
		c.codeTime(&attempt.Received)
		codeInteger(c, &attempt.Outcome)
		c.codeString(&attempt.Code)
	}
	if c.formatVersion >= 3 {
		codeInteger(c, &request.LinkAllowance)
	}
}

func (e *Study) codeFields(c *codec) {
	codeInteger(c, &e.ID)
	c.codeString(&e.Group)
	codeInteger(c, &e.GroupIndex)
	if c.formatVersion >= 3 {
		codeInteger(c, &e.MaxContributions)
	}
}

func (e *TimedPhase) codeFields(c *codec) {
	c.codeTime(&e.Start)
	c.codeTime(&e.End)
}

func (e *Fault) codeFields(c *codec) {
	c.codeString(&e.Action)
	c.codeStrings(&e.Ledgers)
	c.codeStrings(&e.Aggregators)
	c.codeTime(&e.Start)
	c.codeTime(&e.Applied)
	c.codeTime(&e.End)
	if c.formatVersion >= 4 {
		c.codeTime(&e.Scheduled)
	}
	if c.formatVersion >= 5 {
		c.codeString(&e.Site)
	}
}

func (e *LinkUsage) codeFields(c *codec) {
	c.codeString(&e.SenderSite)
	c.codeString(&e.ReceiverSite)
	codeInteger(c, &e.ByteCount)
}

func (e *ServerUsage) codeFields(c *codec) {
	c.codeString(&e.Server)
	codeInteger(c, &e.CPUTime)
	codeInteger(c, &e.PeakRSSBytes)
}

func (e *GeneratorCounts) codeFields(c *codec) {
	codeInteger(c, &e.SkippedArrivalCount)
	if c.formatVersion >= 3 {
		codeInteger(c, &e.DeviceConnectionCount)
		codeInteger(c, &e.ExhaustedDialCount)
		codeInteger(c, &e.MaxSchedulerLag)
	}
	if c.formatVersion >= 4 {
		codeInteger(c, &e.DeviceByteCount)
		codeInteger(c, &e.DeviceLedgerCallCount)
	}
}

func (e *ClockStep) codeFields(c *codec) {
	c.codeTime(&e.Start)
	c.codeTime(&e.End)
	codeInteger(c, &e.Size)
}

func (e *NoiseSeed) codeFields(c *codec) {
	codeInteger(c, &e.Study)
	codeInteger(c, &e.Round)
	c.codeArray(e.Seed[:])
}

func (e *ConsentWrite) codeFields(c *codec) {
	c.codeRequest(&e.Request)
	c.codeArray(e.ID[:])
	c.codeBool(&e.IsRevocation)
	c.codeBool(&e.IsResend)
	codeInteger(c, &e.Position)
}

func (e *VersionRead) codeFields(c *codec) {
	c.codeRequest(&e.Request)
	codeInteger(c, &e.Study)
	c.codeBool(&e.IsHead)
	codeInteger(c, &e.Number)
	codeMessage(c, &e.Version)
}

func (e *Audit) codeFields(c *codec) {
	c.codeRequest(&e.Request)
	c.codeArray(e.Patient[:])
	codeMessage(c, &e.Response)
}

func (e *RoundNotice) codeFields(c *codec) {
	c.codeTime(&e.Received)
	codeMessage(c, &e.Round)
}

func (e *CheckIn) codeFields(c *codec) {
	c.codeRequest(&e.Request)
	codeInteger(c, &e.Study)
	codeInteger(c, &e.Round)
	codeInteger(c, &e.Mandate)
}

func (e *Upload) codeFields(c *codec) {
	c.codeRequest(&e.Request)
	codeInteger(c, &e.Study)
	codeInteger(c, &e.Round)
	codeInteger(c, &e.Mandate)
	codeInteger(c, &e.Weight)
	codeInteger(c, &e.Validity)
	c.codeBool(&e.IsResend)
	c.codeBytes(&e.Values)
	c.codeBool(&e.HasAllValues)
	if c.formatVersion >= 3 {
		codeInteger(c, &e.ScaleExponent)
	}
}

func (e *LedgerRecord) codeFields(c *codec) { codeMessage(c, &e.Record) }

func (e *ModelRead) codeFields(c *codec) {
	c.codeString(&e.Server)
	codeInteger(c, &e.Study)
	codeInteger(c, &e.Version)
	c.codeArray(e.Hash[:])
	c.codeBytes(&e.Model)
}
