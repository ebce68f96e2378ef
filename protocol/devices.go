package protocol

import "errors"

// MaxLinkedDeviceCount bounds a patient's linked devices. Removed devices do not count.
const MaxLinkedDeviceCount = 32

// DeviceLink adds a device to the patient's audit, until its removal or the next key rotation. It grants nothing.
type DeviceLink struct {
	Header
	Validity Validity
	Key      PublicKey
}

// Marshal implements Payload.
func (l *DeviceLink) Marshal() ([]byte, error) {
	out, err := l.Validity.startPayload(l.Header, deviceLinkTag)
	if err := errors.Join(err, l.Key.Validate()); err != nil {
		return nil, err
	}
	return appendPrefixed(out, l.Key), nil
}

// DeviceRemoval ends every mandate that names Key, and permanently prevents the patient's grants that name it.
// Like a NamedRevocation it never expires, and its Header.Cluster is the exchange ID.
type DeviceRemoval struct {
	Header
	Key PublicKey
}

// Marshal implements Payload. It accepts every key that a grant can name.
func (r *DeviceRemoval) Marshal() ([]byte, error) {
	if r.Key.Algorithm() == 0 {
		return nil, errKeyFormat
	}
	return appendPrefixed(r.startPayload(deviceRemovalTag), r.Key), nil
}
