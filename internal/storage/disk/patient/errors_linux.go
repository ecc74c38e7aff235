package patient

import "syscall"

// deviceErrors are what a read gets when the disk does not give up a block. The kernel's cache turns them all into EIO,
// but a direct read gets the block layer's own. The last two are a file system's, for a record that fails its checks.
var deviceErrors = []syscall.Errno{
	syscall.EIO,
	syscall.ENODATA,   // the medium is bad
	syscall.EILSEQ,    // the block failed its integrity check
	syscall.EREMOTEIO, // the target refused it
	syscall.ETIMEDOUT, // the drive was still trying
	syscall.ETIME,     // the same, under a limit on a command's duration
	syscall.ENOLINK,   // the transport failed
	syscall.EBADE,     // the nexus failed
	syscall.ENODEV,    // the device is offline
	syscall.EREMCHG,   // the device mapper found no path to it
	syscall.EBADMSG,
	syscall.EUCLEAN,
}
