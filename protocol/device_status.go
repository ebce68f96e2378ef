package protocol

// MaxReportedStatusCount is the number of statuses in one call of ReportDeviceStatus. With the longest column names they fit in its 16 KiB.
const MaxReportedStatusCount = 32
