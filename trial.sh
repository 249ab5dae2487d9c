#!/bin/bash
[ -f ../start/pkg/bin/freshet ] || ls ../start
n=$(cat ../count 2>/dev/null || echo 0); echo $((n+1)) > ../count
export FRESHET_REHEARSE=0
B="pkg/bin/freshet bench --rehearsal 0 --verify 500 --jvm-option=-Xmx2g --seed $((n+1))"
F="--items 100000 --rate max --queries 0 --probes 0 --warm-up 50 --seconds 25"
K="--items 100000 --rate 4444 --bulk --warm-up 55 --seconds 20"
L="--items 40000 --mix long --rate 4444 --warm-up 25 --seconds 25"
O="--nodes-from $PWD/../start/pkg"; P=--jvm-option=-Dtrial.ahead=300
case $n in
0) R=("$F $O" "$F" "$F $P" "$L");;
1) R=("$K $O" "$K" "$K $P --jvm-option=-Dtrial.period=18" "$L --jvm-option=-Dtrial.large=4");;
*) R=("$L $O" "$F $P" "$F" "$F $O");;
esac
for i in 0 1 2 3; do timeout 150 taskset -c $((8*i))-$((8*i+7)) $B --dir $PWD/../r$n$i ${R[$i]} > ../o$i 2>&1 & sleep 2; done; wait
for i in 0 1 2 3; do echo "== ${R[$i]}" | sed 's/--//g; s/items.*0 rate//; s/warm-up.*seconds ..//; s/jvm-option=//g; s/nodes-from.*/OLD/'; grep -E 'loaded|^changes  |^bulk rows  |^FRESH|^query  |node cores|node CPU a|publish-piece|checks|^failed queries  ' ../o$i | tr -s ' ' | sed 's/messages per second.search.//' | tr '\n' '|'; grep -q 'node cores' ../o$i || tail -2 ../o$i | cut -c1-150; echo; done
