package poller

import (
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// maxSilenceMs without an acknowledgement means that a download's client has left.
const maxSilenceMs = 3000

// download is a response that TrackDownload announced. Its offsets count the connection's acknowledged bytes.
type download struct {
	socket            *socket
	offset, endOffset uint64
}

// TrackDownload includes the next byteCount bytes of output in Load.Downloads.
func (s *socket) TrackDownload(byteCount int) {
	m, offset := &s.loop.meter, netconn.ReadTCPInfo(s.descriptor).Bytes_acked
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.downloads = append(m.downloads, &download{s, offset, offset + uint64(byteCount)})
}

// measureDownloadsLocked also removes the downloads that have ended.
func (m *meter) measureDownloadsLocked() (load DownloadLoad) {
	m.downloads = slices.DeleteFunc(m.downloads, func(d *download) bool {
		info := netconn.ReadTCPInfo(d.socket.descriptor)
		if d.socket.isClosed.Load() {
			return true // info may describe another connection.
		}
		offset := min(max(info.Bytes_acked, d.offset), d.endOffset)
		load.DeliveredBytes += int64(offset - d.offset)
		// A segment that this host's own queue drops is not in Unacked.
		waitsForClient := info.Unacked == 0 && info.Snd_wnd < info.Snd_mss || info.Last_ack_recv >= maxSilenceMs
		if d.offset = offset; offset < d.endOffset && !waitsForClient {
			load.PendingCount++
			load.PendingBytes += int64(d.endOffset - offset)
		}
		return offset == d.endOffset
	})
	return load
}
