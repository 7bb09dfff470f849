#!/usr/bin/env bash
# Usage: package.sh PROGRAM FOLDER
# Writes a Debian package, a tarball and the player's npm package to FOLDER. `make package` builds what they need.
set -euo pipefail
umask 022
program=$(realpath "$1")
mkdir -p "$2"
out=$(realpath "$2")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
version=$("$program" --version | cut -d' ' -f2)
# apt skips a package whose version is installed already, so each build of one release must have a higher.
built=$(date -u -d "@${SOURCE_DATE_EPOCH:-$(stat -c %Y "$program")}" +%Y%m%d%H%M%S)

name=panorelay-$version-linux-$(uname -m)
install -D --strip "$program" "$work/$name/panorelay"
cp -r ./*.md LICENSE deploy docs "$work/$name"
tar -C "$work" --owner=0 --group=0 -czf "$out/$name.tar.gz" "$name"

root=$work/debian/panorelay
install -D -t "$root/usr/bin" "$work/$name/panorelay"
install -D -m 644 -t "$root/lib/systemd/system" deploy/*.service
install -D -m 644 deploy/sysctl.conf "$root/usr/lib/sysctl.d/60-panorelay.conf"
install -D -m 644 <(echo tcp_bbr) "$root/usr/lib/modules-load.d/panorelay.conf"
install -D -m 644 LICENSE "$root/usr/share/doc/panorelay/copyright"
cp -r ./*.md deploy docs "$root/usr/share/doc/panorelay"
install -d "$root/etc/panorelay"
install -D deploy/postinst "$root/DEBIAN/postinst"
touch "$work/debian/control"
libraries=$(cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/panorelay")
cat >"$root/DEBIAN/control" <<END
Package: panorelay
Version: $version+$built
Architecture: $(dpkg --print-architecture)
Maintainer: The panorelay authors
Depends: ${libraries#*=}, ca-certificates, passwd
Recommends: ffmpeg
Section: video
Priority: optional
Description: relay network for live 360-degree video calls
END
dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$out" >/dev/null

(cd web && npm pack --silent --pack-destination "$out" >/dev/null)
ls "$out"
